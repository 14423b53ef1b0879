# Merges that a round had dropped filled the disks

**Found by:** a model-run test of the store.

**How it showed.** Each exclusion from a held round left its earlier merge on the disks. The third merge had no room,
and neither a discard nor a restart helped.

**Cause.** A file that the ledger does not name was deleted only once its round was published, since a write under way
might still name it.

**Fix.** A full node that has such files, at least 10 s old, joins again. Its new incarnation makes every earlier write
unfit to be named, and it then deletes them. See [disk room](../disk-room.md).

**Test.** `tests/simulation/test_disks.py`: `test_a_full_disk_gives_up_the_merges_that_a_round_has_dropped`.

**Cost.** The node is out for under a second, at most once in 10 s and only while its disk is full. Uploads that it had
just taken are tried again.
