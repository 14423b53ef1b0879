# A Learner pushed an adapter that LoftQ had started

**Found by:** a model's reading of the checks on starts, and then a run.

**How it showed:** `replace_lora_weights_loftq(round.model, ...)` on a 4-bit model was accepted in round 1, and with `fresh=True` in
any round. The merge added the error of quantizing to weights that never had it.

**Cause:** Only a push from a folder looked for borrowed starts. LoftQ's changes no frozen weight, so the Learner's watch saw nothing.

**Fix:** For a 4-bit model, the Learner copies the adapter at the first backward pass that finds a B no longer zero, and compares that with
what quantizing loses. A right adapter has had one step by then, and its A is still as it was drawn. Judging the trained factors was the
other option, but training can outweigh a start, or come to look like one. They are judged only if no such pass was seen.

The first fix looked once, at the first forward pass with gradients on. A model-run test of the sites' changes ran the model before LoftQ, as PEFT's
notebook does, and the shared model gained LoftQ's whole start. Its hook also [kept the model from being pickled](round-model-not-pickled.md).

A model-run test of the clients then applied LoftQ after two steps, when the copy had been taken. LoftQ gives each factor new memory. So each backward pass, and the push,
looks at the address of B, which needs no value from a GPU. Where that is new and the product has moved by half, the matrix is copied again. Such matrices are judged among themselves, so one is enough.
A cast or another device leaves the product alone. Refusing on the jump itself was the other option, but a start from the gradient's SVD jumps too, and is right.

The copy also stayed with its round, and `train` keeps every round for its exit code. A round now lets go of it when it ends.

**Test:** `tests/train/test_loftq.py`.

**Cost:** Where a 4-bit model's adapter starts at zero, one copy of it, and a push rebuilds a few matrices of the base. An optimizer that gives the factors new memory in each step has them copied to the host each time.

**Still open:** LoftQ's factors are not seen if they are loaded from a file after some steps, since that writes into the old memory.
