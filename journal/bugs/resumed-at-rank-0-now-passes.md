Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# At rank 0, a checkpoint that was resumed for long passed, which 0.5.0 refused

**Found by.** A model-run test of the fixes to starts.

**How it showed.** Round 2 resumed round 1's checkpoint for five more epochs at 8e-3. The push was accepted with 0.79 of the old update in it.

**Cause.** [An earlier fix](resumed-at-rank-0.md) asked for 0.95 of the last B in place of 0.7, since no measured checkpoint held less. None of those
had been trained on for longer than its first run. The base holds the update already, so a long run takes some of it back: 0.88 was left here.

**Fix.** The limit is 0.7 again, so the sketch refuses all that it did in 0.5.0.

**Test.** `test_at_rank_0_a_resumed_checkpoint_shows_though_training_has_taken_part_of_it_back` in `tests/arithmetic/test_signs.py`.
An assertion there that such an adapter passes is gone.

**Cost.** 9 of 384 right adapters need `--assume-start` again, as in 0.5.0. With the rule for a schedule's last steps, the total is 64, against that
release's 60. [signed-starts.md](../signed-starts.md) says why a bound that spares those 4 was dropped.

**Still open.** As in 0.5.0, a checkpoint passes if training has taken back more than 30% of its B, or has grown it by under 15% and not by a schedule's last steps.
