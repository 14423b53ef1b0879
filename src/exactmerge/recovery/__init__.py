"""`exactmerge recover`: founds a new ledger from a node's note, a ledger's data or a backup."""
