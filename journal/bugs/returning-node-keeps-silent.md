# A returning node kept silent about an upload that only it knew

**Found by:** a model-run review of the ledger, and a rerun of earlier cases.

**How it showed:** The operator recovered while the node that had acknowledged an upload was away. The node returned and served, and plain
`recover` said that nothing known was given up.

**Cause:** A founding named the ledgers that it replaced, but not how much of them it had seen. So every witness of those ledgers passed as
settled.

**Fix:** `Founding.known` records the last write of each stretch that any candidate or witness had. A node that has seen more keeps its
history, passes on its revocations, and does not join. `recover --list` names what only it has, and the operator chooses. Foundings of 0.7.0
have no such record, and settle everything as before.

**Test:** `test_what_a_recovery_never_saw_is_not_settled_by_it` in `tests/recovery/test_choosing.py`, and
`test_a_node_that_was_away_keeps_what_only_it_knows_and_undoes_nothing` in `tests/recovery/test_one_machine.py`.

**Cost:** That node stays out until a second recovery, which locks the sites again. Rounds go on without it.
