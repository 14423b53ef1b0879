# `status` gave no cause for a merge that kept failing

**Found by:** a model's reading of every loop in which a closed round's work is tried again.

**How it showed:** When nodes ran out of memory, or reached the ledger and not each other, a round waited for "the merge of 4 of 4 matrices".
Only the logs said why, and a job that crashed was begun again four times a second.

**Cause:** `status` goes by the ledger, which knew of full and failed disks and of lost blobs, and of no other error.

**Fix:** Reading, merging, recording and publishing all note their failures. Once a node's have gone on for 10 s in a closed round, its presence in the
ledger carries the last one, and `status` quotes it. A job that crashes lets go of its sums and rests for a second.

**Test:** `test_status_names_why_a_merge_keeps_failing` and `test_status_names_nodes_that_cannot_reach_each_other` in `tests/simulation/test_held_up.py`.

**Cost:** At most one write to the ledger in 30 s for each node and round in trouble. Older nodes ignore the new field.
