"""A model in memory whose versions change under it."""
