# A withdrawn upload was published, and the approver was not told

**Found by:** a model-run test of the known bugs.

**How it showed:** One site fetched the held version, and another withdrew. `status`, the report and `round approve` said nothing.

**Cause:** The upload must stay then, and nothing looked for such uploads.

**Fix:** The version stays held, `status` and the report name the site, and the approval needs `--keep-withdrawn`.

**Test:** `test_such_a_version_says_so_and_stays_held_until_the_approver_names_that` in `tests/rounds/test_withdrawal.py`, and `test_a_held_version_that_was_fetched_takes_the_approvers_word` in `tests/recovery/test_withdrawal.py`.

**Cost:** A script that approves every version stops at such a one.
