"""Takes the sites' scores, serves them, and ranks the versions by them."""
