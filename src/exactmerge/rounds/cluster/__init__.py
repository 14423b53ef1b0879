"""Which node keeps, merges and deletes what."""
