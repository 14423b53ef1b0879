"""Copies of the ledger's facts, and the rules for going back to one."""
