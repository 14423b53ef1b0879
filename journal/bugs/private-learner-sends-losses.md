# A private `Learner` sent its losses

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A loop with its own DP-SGD pushed with the metric `epsilon`. The admin's report had its training loss and its held-out
loss, without noise.

**Cause:** The losses were held back only if Opacus was seen, while the score went by the metric too.

**Fix:** One fact decides both.

**Test:** `test_a_push_with_an_epsilon_sends_no_loss` in `tests/train/test_overlap.py`.
