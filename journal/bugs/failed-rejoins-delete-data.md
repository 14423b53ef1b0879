# Failed rejoins pushed a member's real data out of `set-aside/`

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** A member rejoined with 30 MB free. Within seconds `set-aside/` held three folders without a log, and nothing
else.

**Cause:** A rejoin's folder was known by the learner's id in its log, and a start that fails leaves no log.

**Fix:** The folder is marked before etcd starts, and unmarked before the promotion. A marked or empty folder is deleted, and
never set aside. Deleting any folder without a log would have been simpler, but its database may be the last one.

**Test:** `test_a_rejoin_that_keeps_failing_leaves_the_data_that_it_set_aside` in `tests/ledger/test_waiting.py`.

**Cost:** None.
