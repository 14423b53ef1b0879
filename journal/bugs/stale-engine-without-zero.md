# A stale DeepSpeed engine without ZeRO undid earlier rounds in a verified run

**Found by:** a model-run test of the clients and connectors.

**How it showed:** DeepSpeed's config had only `bf16`. A `Learner`'s loop kept its engine, or a script set the pulled adapter after it had made one.
The upload was verified, and version 2 had 0.1% of round 1's change. Under ZeRO the same run is [stopped](stale-master-copies.md).
Under `exactmerge run`, each such run also warned that no torch optimizer steps the adapter, and then got its proof.

**Cause:** The copies are found by the marks that ZeRO leaves on a parameter. Without it, 16-bit training goes through `FP16_UnfusedOptimizer` or `FP16_Optimizer`, which keep float32 copies and leave no mark.
The search for any other optimizer's copies passes over an engine.

**Fix:** Both kinds of copy are compared with the parameters before an engine's first step. They may be 1% apart, since the engine begins with a step on zero gradients, in which the weight decay acts.
The warning came from that step too, so gradients that are all zero no longer cause it.

**Test:** `test_an_engine_without_zero_is_stopped_if_its_copies_are_stale` in `tests/verify/test_engines_and_resumes.py`.
