# New training got the receipt of an undone round

**Found by.** A model-run test of the fix for [repeats after a pull](repeat-refused-after-pull.md).

**How it showed.** After a rollback, a site of rank 0 trained again with its usual seed and records, which gave the same
files. `push` exited with 0 and round 1's receipt, and the open round lacked the site.

**Cause.** That fix took any adapter with the digest of an earlier push for a repeat.

**Fix.** Files that were saved since the start was pulled are new work, and keep their refusal.

**Test.** `tests/client/test_keeping.py`: `test_training_that_gives_an_undone_rounds_bytes_again_is_no_repeat`.

**Cost.** An old adapter that is copied after the pull, without its times, is refused for the new round and does not get
its old receipt.
