# `evaluate --follow` skipped versions of the next model

**Found by:** a model-run test of `evaluate --follow` beside faults and the admin's commands.

**How it showed:** During one slow score, a model took the site over and published two versions. Only its version 2 was scored.

**Cause:** The site's record of what it had scored, and of where it began, went by version numbers and named no model.

**Fix:** The record names its model, and is written before the first score. At another model it starts empty, from version 0. Starting from the newest would skip the same versions.

**Test:** `test_every_version_of_the_next_model_is_scored` in `tests/train/test_follow.py`.

**Cost:** Kept versions from before the takeover are scored too. A record of 0.7.0 names no model, so the newest version and the open requests are scored once more after the upgrade.
