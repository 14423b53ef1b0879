# Once 64 reads hung on one node, another node's drain stalled

**Found by:** a model-run test of the core.

**How it showed:** All blobs hung on one node of five, while its trial file worked. Another node stayed `draining` for the 120 s watched, with no problem named.

**Cause:** At its [limit of hung reads](file-that-hangs.md) a node opens no blob. That counts as a shortage, and no fault of a file, so its copies went on counting. None was made
elsewhere, and a drain gives up no copy until those that stay have been read. The limit also stopped the passing on of an upload, which blamed the peer.

**Fix:** Such a node says that its disk has failed, while a quorum of others serve on which nothing hangs. The limit applies only to opening a file.
`status` now says that a failed disk "hangs or cannot be written", and that one which is late may be only slow.

Not taken: setting each such copy aside. Its replacement on that node could not be read either, so it would be made again without end.

**Test:** `test_a_node_that_reads_no_more_blobs_holds_up_no_drain` and `test_it_still_stores_if_the_quorum_needs_it`, in `tests/simulation/test_disks.py`.

**Cost:** All that node's copies are made again, as for any failed disk. Where the quorum needs the node, its unread copies still count, and `status` names its disk.
