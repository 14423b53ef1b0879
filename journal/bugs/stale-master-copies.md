# An optimizer's stale copies undid earlier rounds in a verified run

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A `Learner`'s loop kept its DeepSpeed engine, or a script set the pulled adapter after it had made one. The upload was verified,
and took back all of round 1.

**Cause:** The start was compared before the first step, and that step wrote the optimizer's old copies over it.

**Fix:** DeepSpeed's copies are compared with the parameters before the first step, each process its own part. For any other optimizer from outside
torch, its tensors are looked at before and after that step: one that equals a parameter afterwards, and did not before, stops the run. To stop each
optimizer that has stepped under an earlier pull would miss the second case, and stop right runs. Copies that another library keeps in one flat
tensor, or writes back only now and then, are not seen.

**Test:** The trials "an optimizer steps copies ...", "a Learner's loop keeps an optimizer that steps copies" and, with DeepSpeed, "ZeRO-2, set after
the engine was made".

**Cost:** Such an optimizer's first step reads its state twice.
