# `audit` reported damage during a drain

**Found by.** A model-run test of backup and restore.

**How it showed.** 11 of 184 audits failed with a damaged copy, though no node had found one.

**Cause.** The holders were listed first, and a node's "not whole" stood also for a copy that it had since rightly let
go.

**Fix.** A node tells good, damaged, absent and unknown apart. An absent copy gives no row, and the copies that took its
place are read in a further pass.

**Test.** `tests/ops/test_audit_verdicts.py`: `test_a_copy_that_moves_during_the_check_is_read_where_it_went`.
A first test drained real nodes beside a loop of checks. It passed without the fix too, so this one picks the moment.

**Cost.** Nothing.
