# A deleted model stayed on the disks after a recovery

**Found by:** a model-run test of suspected bugs.

**How it showed:** After a recovery that gave up a round, and `model delete`, all three nodes kept an upload under `left/`. Neither the command nor `status` said so, and `disk_bytes` did not count it.

**Cause:** Only a prune looked at `left/`.

**Fix:** Each node counts those files, and removes the ones of a model that was deleted since the ledger's founding. An earlier deletion may only have come with the chosen history, and must then not destroy the undo.
At first we spared all earlier ones. A model-run test showed that a node which was away then kept a deleted model through any later recovery. So each recovery now records the deletions that no rival history lacks.
The command names those files before it deletes. The earlier ledger and the notes keep the sites' names and metrics until a prune, since they are also the other models' undo.

**Test:** `test_they_count_as_used_and_go_with_their_model` in `tests/recovery/test_leftovers.py`, and the next one for a deletion that must spare them. The last test of `test_choosing.py` has the later recovery.

**Cost:** No undo brings back a model that was deleted after the recovery, even if it was deleted in order to restore it. A node reaches `disk_bytes` sooner, and can need twice its usual room. With 1.7 times, rounds stopped four rounds after a recovery. `status` then names the prune.
