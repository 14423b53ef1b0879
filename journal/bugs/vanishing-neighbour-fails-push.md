# A push failed when a folder beside the adapter was deleted

**Found by:** The independent check, before the search for resumed checkpoints was released.

**How it showed:** `FileNotFoundError` from a push, while other sites replaced their folders in the same parent.

**Cause:** `Path.glob` raises on Python 3.11 if a folder goes between its listing and its scan.

**Fix:** `glob.glob` passes over it.

**Test:** `test_a_folder_that_vanishes_beside_the_adapter_does_not_fail_the_push` in `tests/train/test_resumed.py`.
