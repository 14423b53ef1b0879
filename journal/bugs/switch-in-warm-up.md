# A version that came during the warm-up was taken for training

**Found by:** a model-run test of [the earlier fix](stop-in-warm-up.md).

**How it showed:** A round that had begun ahead took its version after a step with a rate of 0, and had no time left. The Trainer was stopped there. A push of the version's own adapter is refused, which ends the program.

**Cause:** The round went on comparing the adapter with its state before the switch.

**Fix:** It compares it with the version that was switched in. Carried work counts as a change, and no work leaves the version as it is, bit for bit.

**Test:** the first two of `tests/train/test_ahead.py`.

**Cost:** A switch hashes the adapter once more.
