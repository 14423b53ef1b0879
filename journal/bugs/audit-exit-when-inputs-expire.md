# `audit` exited with 3 if its inputs expired as it ran

**Found by.** A model-run test of backup and restore.

**How it showed.** 12 of 348 audits in plain rounds with `keep_uploads` 0 were refused, where the manual says 5.

**Cause.** What is kept was read once, at the start.

**Fix.** After a failed read it is read again. If an input has gone meanwhile the audit is incomplete, and it keeps what
it had found.

**Test.** `tests/ops/test_audit_verdicts.py`: `test_inputs_that_expire_during_the_audit_leave_it_incomplete`.

**Cost.** Nothing.
