"""The synthetic sites, their links and their uploads."""
