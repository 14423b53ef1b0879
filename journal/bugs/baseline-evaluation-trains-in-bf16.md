# Under torchrun, an evaluation before the training left the adapter in bfloat16

**Found by:** A model-run test of the changes to training.

**How it showed:** With `bf16_full_eval`, `trainer.evaluate()` and then `trainer.train()` trained the adapter in bfloat16,
although the Trainer had `round.callback()`. With extras, `train()` was refused.

**Cause:** With several processes a cast can be undone only before the model is wrapped. The callback did that only as the Trainer
was made.

**Fix:** It also does so after each evaluation or prediction outside `train`.

**Test:** `tests/train/test_precision.py::test_an_evaluation_in_16_bits_is_undone_before_the_model_is_wrapped_to_train`
