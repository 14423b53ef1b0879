Superseded by [naming a script's own code](../naming-own-code.md).

# DeepSpeed's Ulysses lost the proof

**Found by:** a model-run test of the verifier's last fixes. It is still open.

**How it showed:** Under sequence parallelism in two processes, a plain run was unverified: "the model fails on an input that the published model takes".

**Cause:** Ulysses registers its wrapper under the name `sdpa`. The rule that an attention's function begins with its name's word took that for a patch, and the wrapper cannot run in one process alone.

**Tried, and undone:** The rule was kept to functions of transformers and torch, and both passes used the eager attention. Plain runs kept the proof, but so did [a wrong attention inside the wrapper](own-attention-under-ulysses-is-verified.md).

**Not enough:** Narrowing the rule alone. Both passes would then fail in the wrapper, and any patch beside it would pass unjudged.

**Not built:** Taking the wrapped function out of DeepSpeed's closure, and registering it for the pass. That rests on DeepSpeed's private names, and changes a table that other threads read.

**Test:** `test_an_attention_may_be_shared_out_as_by_deepspeeds_ulysses` in `tests/verify/test_hidden_changes.py` is expected to fail.
