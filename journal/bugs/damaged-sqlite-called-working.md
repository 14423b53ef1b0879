# `recover` called a damaged SQLite file working

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** With a zeroed sector in the table of changes, the command said that the ledger works, and every push then failed.

**Cause:** It read only the facts.

**Fix:** It runs SQLite's own check. A file that is damaged elsewhere is a candidate but no working ledger, and one whose facts or their
indexes are damaged is unreadable.

**Test:** `test_a_lost_file_costs_nothing[its history]` in `tests/recovery/test_one_machine.py`.

**Cost:** A survey reads the whole file.
