"""A site's records, from its file to tokens."""
