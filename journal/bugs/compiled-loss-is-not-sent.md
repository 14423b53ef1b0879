# A compiled model's loss is not sent if the loop names its parameters

**Found by:** a model-run test of training at a site.

**How it showed:** A compiled `Learner` trained with `loss.backward(inputs=...)` or `torch.autograd.grad`, and its uploads had no loss. Uncompiled, or on 0.10.1, the first had one.

**Cause:** A compiled pass adds its figures to the gradient of a tally, and autograd gives a gradient only to the tensors that are named.

**Fix:** Open.

**Test:** `tests/train/test_unseen_passes.py::test_a_compiled_loss_is_sent_if_the_backward_pass_names_its_inputs`.
