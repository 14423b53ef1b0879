# A stray file stopped a node's start

**Found by:** a model-run test of the store.

**How it showed.** A temporary file of rsync in `blobs/` ended the node with a ValueError.

**Cause.** Every name with two dots was parsed as a blob's.

**Fix.** A name that is not exactly a blob's is passed over, and its file left alone.

**Test.** `tests/store/test_folder.py`: `test_the_files_of_other_programs_are_left_alone`.

**Cost.** None.
