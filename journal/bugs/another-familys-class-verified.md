# A run in another family's class, or a Learner with fewer layers, was verified

**Found by:** a model-run test of the clients.

**How it showed:** A `Learner` that loaded Qwen3 as a Llama, or cut half the layers, was verified and merged. So was plain PEFT with a Llama class and Granite's config. The exports' logits were 35% to 105% off.

**Cause:** Each check built its reference from the site's own class. The `Learner`'s went only over the tensors that the model had.

**Fix:** The class must be one for the pulled config or for a part of it. One function finds a missing layer or norm, for both.

**Test:** `test_a_model_that_is_not_the_checkpoint_is_refused_before_any_training` in `tests/train/test_frozen.py`, and `test_another_familys_class_ends_the_proof_even_with_the_pulled_config` in `tests/verify/test_matching.py`.

**Cost:** A `Learner` also refuses another class that happens to compute the same, as plain PEFT always did.
