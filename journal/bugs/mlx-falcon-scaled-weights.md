# MLX's factors for Falcon-H1 belonged to scaled weights

**Found by.** A model-run test of the clients and connectors.

**How it showed.** The export, loaded in MLX, was off by 0.076 of the training.

**Cause.** MLX-LM folds the config's multipliers into the weights as it loads them, and adapts the result.

**Fix.** Factors on a layer whose multiplier is not 1 are refused. Dividing by it was weighed and dropped: MLX-LM 0.32 looks for
`key_multiplier`'s layer under a name that the model does not have, so the right divisor depends on its release. A node has no config at
hand, and refuses every layer that can have a multiplier.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_mlx_factors_for_weights_that_it_scaled_are_refused`.

**Cost.** With MLX only `up_proj` of this family can be trained in general.
