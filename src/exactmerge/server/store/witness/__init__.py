"""What a node remembers of the ledger on its own disk, by which it notices a rollback."""
