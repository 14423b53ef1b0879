# `pull --version` never follows a take-over

**Found by:** a model-run test of sites' identities.

**How it showed:** Every such pull was refused with "start again with a pull", also in a new folder.

**Cause:** `Site._pull_to_score` asks the old model directly, and not through the watcher, which follows.

**Open.** Left to try: follow there too, if the `Site` has not begun.

**Test:** `test_a_pull_of_a_named_version_follows_a_take_over` in `tests/client/test_open_pulls.py`, which is expected to fail.
