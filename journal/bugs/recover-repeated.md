# A member stayed for good in the ledger of an earlier `--recover`

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** `--recover` was killed after one member had rejoined, and run again. That member ran on without a leader, and
logged nothing.

**Cause:** The supervisor decided only before a start.

**Fix:** While its etcd has no leader it asks the others, and stops it if their quorum does not list it. The usual rules then make
it rejoin.

**Test:** `test_a_member_of_a_ledger_that_was_recovered_again_rejoins_while_it_runs` in `tests/ledger/test_waiting.py`.

**Cost:** None.
