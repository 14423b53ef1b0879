# Work on a version that a restore had lost outlived a withdrawal

**Found by:** model-run tests of identity and of restores.

**How it showed:** The same uploads made the lost version again, and a `wait` in the old folder sent the kept upload, which counted.

**Cause:** The withdrawal barred only the versions up to the restored one.

**Fix:** Work must show a pull from after the withdrawal, whatever its version; see [the design](../withdrawals-by-id.md). A folder that hears of one deletes its kept work.

**Test:** `test_work_counts_only_if_its_pull_came_after_every_withdrawal` in `tests/rounds/test_withdrawal.py`, and `tests/rounds/work_walks.py`.

**Cost:** A client before 0.11.0 is still judged by versions.
