# `evaluate --follow` never sent a score that a restore lost

**Found by:** a model-run test of `evaluate --follow` beside faults and the admin's commands.

**How it showed:** A snapshot had version 1 and not yet its score. After the restore, the version stayed without one.

**Cause:** The site's record of what it had scored outlived the scores.

**Fix:** The record names the last restore, and is emptied at another, which also ends a wait. Forgetting only the versions above the restored one would not do, since the score of an older one can come after the snapshot.

**Test:** `test_scores_that_a_restore_lost_are_sent_again` in `tests/train/test_follow.py`.

**Cost:** After a restore or a recovery, scores that survived are made again too.
