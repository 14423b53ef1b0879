# DeepSpeed's Ulysses lost the proof

**Found by:** a model-run test of the verifier's last fixes.

**How it showed:** Under sequence parallelism in two processes, a plain run was unverified: "the model fails on an input that the published model takes".

**Cause:** Ulysses registers its wrapper under the name `sdpa`. The rule that an attention's function begins with its name's word took that for a patch, and the wrapper cannot run in one process alone.

**Fix:** That rule is only for functions of transformers and torch. If the model is tried for another reason, both passes use the eager attention and the published `num_key_value_groups`, which Ulysses edits.

**Test:** `test_an_attention_may_be_shared_out_as_by_deepspeeds_ulysses` in `tests/verify/test_hidden_changes.py`, with a stand-in for the wrapper. DeepSpeed 0.20.4 itself was run in two processes on the CPU, with four heads for keys and with one. A plain run, a logger and a harmless patch kept the proof, and a patch that doubles an MLP lost it.

**Not enough:** Narrowing the rule alone. Both passes would then fail in the wrapper, and any patch beside it would pass unjudged.
