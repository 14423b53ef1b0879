# A `snapshot prune --drop` that was cut could not be repeated

**Found by:** a model-run test of the operator's tools.

**How it showed:** The prune was killed as it began on the blobs. Its repeat was refused, and an erased site's upload stayed in the backup.

**Cause:** The snapshot was gone, so its id looked mistyped.

**Fix:** A drop first writes the empty object `dropped/ID`. Such an id is accepted, and a mistyped one is still refused.

**Test:** `test_a_drop_that_was_cut_can_be_repeated` in `tests/ops/test_erasing.py`.

**Cost:** One empty object for each snapshot that was ever dropped. A full disk goes without it.
