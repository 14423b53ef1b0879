# An optimizer's stale copies undid earlier rounds in a verified run

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A `Learner`'s loop kept its DeepSpeed engine, or a script set the pulled adapter after it had made one. The upload was verified,
and took back all of round 1.

**Cause:** The start was compared before the first step, and that step wrote the optimizer's old copies over it.

**Fix:** DeepSpeed's copies are compared with the parameters before the first step, each process its own part. For any other optimizer from outside
torch, its tensors are looked at before and after that step: one that equals a parameter afterwards, and did not before, stops the run. To stop each
optimizer that has stepped under an earlier pull would miss the second case, and stop right runs.

That first fix missed copies in one flat tensor, in an inner optimizer, or written back only now and then, as Lookahead's are. Eight or so of the adapter's tensors
are now sought anywhere in the optimizer's, after each of up to 1,000 steps, until one is found. Copies in a closure, or in another layout, stay unseen.

**Test:** The trials "an optimizer steps copies ...", "a Learner's loop keeps an optimizer that steps copies" and, with DeepSpeed, "ZeRO-2, set after
the engine was made". `test_an_optimizers_copies_must_be_of_the_start_however_it_keeps_them` in `tests/verify/test_optimizers.py`.

**Cost:** What such an optimizer holds before its first step is copied to the host while it is in doubt.
