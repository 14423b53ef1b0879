# `evaluate --follow` skipped versions

**Found by:** a model-run test of a whole programme.

**How it showed:** With a metric that took longer than a round, it scored versions 0, 1 and 4.

**Cause:** It looked only at the newest version and the requests.

**Fix:** It records the version at which it began, and scores every kept one since.

**Test:** `test_evaluate_follows_versions_that_come_faster_than_it_scores` in `tests/train/test_scoring.py`.
