# A prune failed on a full disk, and two keys shared a place

**Found by:** model-run reviews of backups.

**How it showed:** A prune could not write its list of blobs. Two first backups with different keys both went on.

**Cause:** The list could be larger than the snapshot that was just dropped. A run looked only for a label of the other kind.

**Fix:** Without room, a sweep begins with the 30 largest blobs, whose list takes one block. A run refuses any label that its key cannot read. A killed prune's list still stays, since nothing can tell it from a paused one; it stops nothing.

**Test:** `test_a_sweep_needs_only_one_free_block` in `tests/ops/test_pruning.py`, and `test_of_two_first_backups_with_and_without_a_key_only_one_goes_on` in `tests/ops/test_encrypted.py`.
