# A plain load of a checkpoint with mixed dtypes was refused

**Found by:** a model-run test of transformers' model families.

**How it showed:** A bfloat16 Qwen3.5 stores `A_log` in float32. After plain `from_pretrained`, the push was refused with the advice to use plain
`from_pretrained`.

**Cause:** The layout has one mark both for what transformers keeps in float32 and for what is only stored so. The verifier took it for the first.

**Fix:** Where a marked tensor was rounded, the verifier asks transformers whether the loaded class keeps it, as a `Learner` does.

**Test:** `test_a_plain_load_may_round_what_is_only_stored_in_float32` in `tests/verify/test_matching.py`.

**Cost:** None.
