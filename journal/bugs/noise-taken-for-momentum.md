# A proof took noise for momentum, and showed which matrices the records had reached

**Found by:** a model-run test of [momentum under other optimizers](momentum-under-other-optimizers.md), before any release had it.

**How it showed:** A private loop that pushed no `epsilon` had its unreached matrices named in four ways.

| Case | Cause | Fix |
|---|---|---|
| A kept optimizer whose momentum was 30 times a step's noise | Noise could be 0.05 of a move. That limit had been measured with a momentum of noise alone, and earlier gradients make it far larger. | The limit is 0.002. Under AdamW, noise of 0.03 of the earlier gradients leaves 0.018 in three steps. |
| A save after steps at a learning rate of 0, as a warm-up begins | A matrix that had not moved passed as straight. | One of its factors must have moved. |
| A tensor of two values | Any move of it lies in a plane. | The first step must have moved 16 values. |
| Under ZeRO, `optimizer.step` replaced by one that adds noise | The gradients are read before the engine's step, and only the optimizer's class and hooks were asked. | A replaced method of the engine or of either optimizer makes it unknown. |

Naming a matrix by its move alone would leak nothing at any limit. It was not built: it keeps every matrix twice more, and two small steps on one batch would hold up a right round.

**Test:** `tests/verify/test_optimizers.py` has the first three, and `tests/verify/test_sharded_gradients.py` the last.

**Cost:** Momentum counts as training again under a Muon that has hooks or is a subclass, since it steps in bfloat16. So it does at a low rate: in 200 steps of AdamW, rounding leaves 0.0003 to 0.0018 at a rate of 2e-4, and 0.0024 to 0.02 at 2e-5, the more after a slower warm-up.
Taking the first few steps as one was tried, and only brought 0.021 to 0.018. A miss there is as in 0.9.0, and a leak would be new.

**What stayed open:** Noise that is under a 500th of the momentum still passed for none, until [a later fix](faint-noise-named-matrices.md). A push with `epsilon` never sends the note.
