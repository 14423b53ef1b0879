# A push read an oversized file into memory before refusing it

**Found.** By a model-run test of the fixes to the site's client. No release had it.

**How it showed.** With 8 GB of address space, `push` of a 14 GB weights file ended in a MemoryError, not in `too_large`.

**Cause.** The digest by which a repeated push is known was taken from a whole copy of the file, ahead of the check of its size.

**Fix.** `saved_digest` checks the size first, and hashes 1 MiB at a time. The digests are the same as before.

**Tests.** `test_a_file_over_the_limit_is_not_hashed` and `test_an_adapter_is_hashed_without_a_copy_in_memory` in `tests/client/test_saved_digest.py`.

**Cost.** None.
