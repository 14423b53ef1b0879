# No XLNet classifier can be trained or scored

**Found by:** a model-run test of training.

**How it showed:** `model create` took the model. `train` and `evaluate` ended with `OverflowError: can't convert negative int to unsigned`.

**Cause:** XLNet's `max_position_embeddings` is -1, and `longest` takes that for its limit.

**Fix:** A limit under 1 is none.

**Test:** `test_an_xlnet_classifier_is_trained_and_scored` in `tests/train/test_open_classifiers.py`.
