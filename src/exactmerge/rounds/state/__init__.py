"""The ledger's facts, how they are written, and the typed view of them."""
