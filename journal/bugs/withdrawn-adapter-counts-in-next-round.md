# The very adapter that was withdrawn counted in the next round

**Found by:** model-run tests of identity and of the clients' record.

**How it showed:** A site without proof withdrew, and its loop then pushed the old files with `--assume-start`. The next version held them at their full weight.

**Cause:** That option lets an upload come again if it was left out, since the same seed makes it again after an exclusion. A withdrawal leaves an upload out by the same mark.

**Fix:** Nothing but a proof lets an adapter from before a withdrawal in. The same bytes cannot come from fewer records.

**Test:** `test_nothing_vouches_for_a_withdrawn_adapter` in `tests/train/test_routes.py`.
