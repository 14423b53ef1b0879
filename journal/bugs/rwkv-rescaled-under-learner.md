# A Learner on RWKV began a round from wrong weights after an evaluation

**Found by:** a model-run test of transformers' model families.

**How it showed:** Round 2 began 38% off the merged model, and its push was refused.

**Cause:** To evaluate, RWKV divides some weights in place, and multiplies whatever is there as it returns to training. It divides neither tails nor
factors, so the evaluation was off too.

**Fix:** A Learner's RWKV evaluates with the weights that it trains with.

**Test:** `test_a_learner_on_rwkv_may_evaluate_at_any_time` in `tests/train/test_families.py`.

**Cost:** In float16, an evaluation can overflow where training would.
