# The repeat of an earlier release's restore advised deleting the model

**Found by:** a model-run test of regressions, once. It was later repeated from 0.3.0, 0.4.0 and 0.6.0.

**How it showed:** After the upgrade, the same `restore` was refused: the model "does not descend from the snapshot; ... delete the
model first". That advice would have cost every round since.

**Cause:** A snapshot from before 0.7.0 is compared by what it holds, forks included. The earlier restore had added a fork of its own,
and recorded no source.

**Fix:** `restore` also takes a model for restored if it has that one more fork at the snapshot's version, no recorded source, and the
snapshot's versions, sites and uploads. Prunes and the choice of a snapshot keep the stricter rule.

**Test:** `test_a_restore_that_an_earlier_release_has_finished_can_be_repeated` in `tests/upgrade/test_recovering.py`. A later snapshot of that round, with one more upload, is still refused.

**Cost:** Two such snapshots that differ only in settings look alike. `restore` then changes nothing for either.
