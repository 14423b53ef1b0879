# A type that borrows a class got no proof when loaded by it

**Found by:** a lead from a model-run test of the model families.

**How it showed:** A `sarvam_moe` that was loaded as `Glm4MoeForCausalLM`, which is the class that transformers takes for it, was refused for its `model_type`.

**Cause:** That class reads the file with its own kind of config.

**Fix:** The type's name is not compared if the config is that of one of the type's own classes. Its settings still are.

**Test:** `test_a_type_that_borrows_a_class_may_be_loaded_by_that_class` in `tests/verify/test_matching.py`.
