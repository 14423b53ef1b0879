# A flipped bit in a site's history was taken for a restore

**Found by:** a run of the whole suite. `test_a_pull_repairs_every_file_of_the_workspace` flips the middle byte of each file, and a new field had moved that byte into a hash.

**How it showed:** `pull` said that the cluster was restored, and refused until the next version. Whether it did depended on the digit that was hit.

**Cause:** `history.json` counted as damaged only if it was no longer valid.

**Fix:** Its first field is a checksum of the bytes that follow. Files without one open as before, and earlier releases ignore the field. The fault test is unchanged.

**Test:** `test_no_flipped_bit_gives_a_workspace_another_history` in `tests/client/test_pull.py` tries every byte.
