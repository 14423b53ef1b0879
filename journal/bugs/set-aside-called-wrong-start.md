# The repeat of a push that was set aside was blamed on its start

**Found by:** a model-run trial of the manual's claims.

**How it showed:** A site's upload was excluded or discarded. The site pulled the next version and repeated its push. That was refused as `wrong_start`, where the
manual promises `set_aside`, and where curl got it.

**Cause:** The client asked what had become of the earlier push, and kept only whether it had counted.

**Fix:** An answer of `set_aside` is passed on.

**Test:** `test_the_repeat_of_a_push_that_was_set_aside_says_so_after_a_later_pull_too` in `tests/ops/test_repeated_uploads.py`.
