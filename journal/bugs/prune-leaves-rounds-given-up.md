# A prune left the files of rounds that were given up

**Found by:** a model's reading of [a related fix](erasure-misses-a-site-newer-than-the-snapshot.md), and then shown on a real node.

**How it showed:** A recovery went back to before a site's enrolment. `site erase` then refused the unknown name, and after
`recover --prune` the site's upload and receipt were still in `blobs/`.

**Cause:** A prune removed only the links under `left/`. The sweep spares a blob until the model passes its round again.

**Fix:** A prune lists those blobs in `pruned.json`. The node joins again, deletes those that the ledger lacks, and drops the list.

A lasting mark in the ledger was rejected by reading. Nodes would then delete unlisted rounds at every later start, also those of
a ledger that was rolled back by accident.

**Test:** `test_a_prune_takes_the_files_of_a_site_that_only_the_history_which_was_left_had` in `tests/recovery/test_leftovers.py`.

**Cost:** A node with such files joins again once, so uploads on their way to it may be repeated.

**Two gaps, closed later:** A draining node kept the files, since its joining again could undo a `nodes forget`. The write that joins again
now checks that the node is still a member. A node that was killed between the removal of `left/` and the saving of the list kept them too.
It now first deletes what takes room of its own, then saves the list, and last removes the links. The test has both cases.
A node that is forgotten in the seconds before it has deleted them exits with them, so wipe its disk.
