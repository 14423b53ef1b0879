# A Learner refused a layer that was compiled by itself

**Found by:** a model-run test of the verifier's fixes.

**How it showed:** After `layers[0] = torch.compile(layers[0])`, the push said that its weights were removed.

**Cause:** That wrapper, like `checkpoint_wrapper`, adds a part to each name below it.

**Fix:** Names are compared without those parts. The wrappers are taken off while the loaded model is checked, and while PEFT makes or saves an adapter.

**Test:** `test_a_learners_layer_may_be_wrapped_by_itself` in `tests/train/test_frozen.py`.

**Cost:** A wrapper directly around a target or an extra is dropped when PEFT replaces that module.
