# Files stayed uncounted after a failed removal or sync

**Found by:** a model-run test of the core under load, with passing errors of `rename` and `unlink`.

**How it showed:** Files stayed in `partial/` until a restart, and took room that `disk_bytes` did not count.

**Cause:** A file was struck from the books before its removal, and a failure was ignored. Likewise, a blob that was renamed into `blobs/` was never listed if the folder's sync then failed.

**Fix:** A file that will not go keeps its room, and its removal is tried each second. A blob whose name was not synced is set aside: it takes room, is no copy, and is swept like any other.

**Test:** `test_a_file_whose_removal_failed_is_counted_until_it_is_gone` and the one after it in `tests/store/test_folder.py`.

**Cost:** None.
