# One site's breaking link wiped out the others' starts

**Found by:** a model-run test of overload.

**How it showed:** An upload of 49 MB that was cut 23 times took 629 MB. On a small disk, another site's only start was deleted for it.

**Cause:** Each resume wrote its start to a new file, and the old ones stayed. A tight disk also deleted every start for a write that could not fit even then.

**Fix:** A resume appends to its start, and a node keeps only the longest start of an upload. Starts are deleted only if that makes enough room.

**Test:** `test_a_disk_keeps_only_a_blobs_longest_start_and_none_goes_for_a_write_that_cannot_fit` in `tests/store/test_folder.py`, and the sweep in `tests/simulation/test_resuming_in_place.py`.
