# A pull on overlayfs links a file that is mapped for writing

**Found by:** a model-run test with other libraries.

**How it showed:** A write through a map of version 0's file changed the base of version 1. The program had closed its descriptor, as `torch.from_file(shared=True)` does.

**Cause:** `may_be_written` takes a granted lease as proof that there is no writer. overlayfs grants one, presumably because the map holds only the underlying file.

**Open.** Left to try: count overlayfs among the file systems that cannot tell.

**Test:** `test_a_pull_sees_that_a_file_on_overlayfs_is_mapped_for_writing` in `tests/client/test_open_pulls.py`, which is expected to fail.
