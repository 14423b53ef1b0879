# One evaluation in 16 bits spoiled all later rounds

**Found.** By a model-run test that rebuilt situations from public bug reports.

**How it showed.** After `trainer.evaluate()` with `bf16_full_eval`, the next round trained a bfloat16 adapter, in which 86% of A
never moved, and its logits at 2,048 tokens were 4.5% off a new Learner's.

**Cause.** The Trainer casts the whole model in place. The factors were never widened again, and the rotary frequencies are in no
checkpoint, so nothing watched them.

**Fix.** `train/model/precision.py` holds on to the float32 memory of all that trains and of such tables. A cast leaves that memory as
it was, so it is put back, with nothing lost: before a pass with gradients, before a push and at each load. Widening alone would
have kept the rounding, and uploaded it as training. The same mistake was in `load=lambda folder:
from_pretrained(folder).bfloat16()`, whose frequencies are now taken from the twin.

**Test.** `tests/train/test_precision.py`, `test_a_trainers_casts_take_nothing_from_the_training` and
`test_a_cast_inside_load_leaves_the_rotary_frequencies_as_they_are`.

**Cost.** A look at each trained parameter before each pass. An adapter that the site casts on purpose trains in float32 all the
same.

**Left as it is.** A float32 base that is cast stays in 16 bits. That cannot be told from a site's own `model.bfloat16()`, and is the
model that loading in that dtype gives.
