Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Honest training at rank 0 is refused as PiSSA

**Found by:** a model-run test of the clients and of training.

**How it showed:** With one seed in every round, 6 of 10 pushes were refused, all from round 3. Release 0.5.0 accepts them, so the
check for borrowed starts caused this.

**Cause:** The factors are compared with the pulled base, which at rank 0 holds the earlier rounds. Training that goes on in their
direction lies along it.

**Fix:** Where the product leans to the pulled base, what lies along the earlier rounds is taken out of both, and the rest must lean too.
[borrowed-starts.md](../borrowed-starts.md#after-earlier-rounds) has the figures.

**Test:** `test_it_is_not_taken_for_a_borrowed_start_and_one_from_the_same_base_is_refused` in `tests/train/test_same_seed.py`.

**Cost:** Such a push fetches a few small matrices of version 0.
