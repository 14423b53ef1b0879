"""A node's copy of the ledger in memory, and its one way of writing to the ledger."""
