# A paused node finished a restore that was not whole

**Found by.** A model-run test of backup and restore.

**How it showed.** A node was paused while it wrote a restore's facts. The admin deleted the unfinished model and
restored again. The node woke and wrote its last few facts, and the model went live with 1,080 to 3,440 of 10,030 sites
and half of its uploads. `restore` exited with 0.

**Cause.** Each step checked only that the model's round equalled the backup's placeholder, which is as true of the
second restore as of the first. The last step checked the blobs, and took the facts on trust.

**Fix.** A request is tied to the revision of `model/NAME` that it first saw (`rounds/archive/backup.py: Finishing`), and gets
`unavailable` once that has changed. So is the request that stores a blob, which could otherwise list copies that the
deletion had erased. The last write also demands that every fact is in the ledger. That check alone would not do: the
late node would still write the last uploads first, and their order decides the next version's bytes.

**Test.** `tests/rounds/test_restoring.py`:
`test_a_request_that_sleeps_through_a_deletion_writes_nothing_into_the_next_restore` and
`test_a_restore_does_not_end_while_a_fact_is_missing`.

**Cost.** Nothing.
