# A rollback that was overtaken reported success

**Found by.** A model-run test of the admin's tools.

**How it showed.** A discard came while a rollback of the same round was being merged. Both exited with 0, the rollback
said that it had restored version 1, and the version had the bad weights of version 2.

**Cause.** The command reported what it had asked for. The round's state did not say what it restores.

**Fix.** `Closed` has `restores`, and both the node and `Admin.rollback` compare it with the request. A difference is an
`error` with the code `conflict`. It is no refusal, because the rollback did close the round. Replacing a pending
rollback stays possible, since that is the way out of one whose version cannot be read.

**Test.** `tests/ops/test_repeats.py`: `test_a_rollback_that_a_discard_overtakes_does_not_report_success`.

**Cost.** Nothing.
