# A node with a dead disk stayed up and ready

**Found by:** a model-run test of the store.

**How it showed.** A minute after a file system had died its node was up, its copies counted, and neither repair nor
alert had begun. With three such disks the round waited for a merge, with no cause given.

**Cause.** Only a full or slow disk was told to the ledger.

**Fix.** Each node writes and syncs one byte every 2 s. After three errors in a row, or 60 s without an answer, it says
that its disk has failed. It then fails `/ready`, shows as down with the cause, takes no work or copies, and its copies
stop counting. They can still be read, so a read-only disk is emptied by the repair. It is back with the first write
that works.

**Test.** `tests/simulation/test_disks.py`: `test_a_failed_disk_is_named_and_its_copies_are_made_again`,
`test_copies_are_rescued_from_disks_that_can_only_be_read`; `tests/flow/test_soundness.py`.

**Cost.** One small sync every 2 s on each node, idle or not.
