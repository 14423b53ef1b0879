# A compiled model's loss is not sent if the loop names its parameters

**Found by:** a model-run test of training at a site.

**How it showed:** A compiled `Learner` trained with `loss.backward(inputs=...)` or `torch.autograd.grad`, and its uploads had no loss. Uncompiled, or on 0.10.1, the first had one.

**Cause:** A compiled pass added its figures to the gradient of a tally, and autograd gives a gradient only to the tensors that are named.

**Fix:** The backward pass calls an operator of our own, which the compiler does not look into. It appends the figures to the round's list, as an uncompiled pass does, so the tally is gone.
To add to the tally in place was tried first. Under `aot_eager`, the second of two backward passes then failed autograd's check of versions.

**Cost:** The operator is marked as unfit for CUDA graphs, so it should split the backward pass's graph or keep it out of one. That has not run on a GPU.

**Test:** `tests/train/test_unseen_passes.py::test_a_compiled_loss_is_sent_however_the_gradients_are_taken`.
