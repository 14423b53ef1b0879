# Honest training at rank 0 is refused as PiSSA

**Found by:** a model-run test of the clients and of training.

**How it showed:** With one seed in every round, 6 of 10 pushes were refused, all from round 3. Release 0.5.0 accepts them, so the
check for borrowed starts caused this.

**Cause:** The factors are compared with the pulled base, which at rank 0 holds the earlier rounds. Training that goes on in their
direction lies along it.

**Fix:** Open, and not yet tried. Compare with version 0 as well.

**Test:** `test_it_is_not_taken_for_a_borrowed_start` in `tests/train/test_same_seed.py`, expected to fail.
