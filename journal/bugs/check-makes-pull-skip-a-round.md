# After `check FILE`, `pull --wait` skips a round

**Found by:** a model-run test of training.

**How it showed:** `pull --wait` did not give version 1, which the folder's `base` had never held. It waited for version 2, while round 2 waited for the site.

**Cause:** The check's `Learner` calls `Site.fetch`, which notes a pull, and a wait goes by the last pull.

**Open.** Left to try: note no pull for a check, as none is noted for a score.

**Test:** `test_a_pull_waits_for_no_later_version_than_the_one_that_a_check_has_seen` in `tests/train/test_open_rounds.py`, which is expected to fail.
