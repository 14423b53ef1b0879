# A deleted model stays on the disks after a recovery, unmentioned

**Found by:** a model-run test of suspected bugs.

**How it showed:** After a recovery that gave up a round, and `model delete`, all three nodes kept an upload under `left/`. Neither the command nor `status` said so.

**Cause:** A deletion does not reach `left/`, and the command does not name `recover --prune`.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/recovery/test_leftovers.py`.
