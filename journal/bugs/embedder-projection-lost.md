# The trained projection of an embedder was left behind

**Found by.** A model-run test of the clients and connectors.

**How it showed.** sentence-transformers trains its Dense step along with the adapter and saves it in the same folder. The push took only
the adapter, and the export's embeddings were off by 0.96 of the training.

**Cause.** Nothing looked at the weights of the steps, and a step cannot be an extra.

**Fix.** `push` and `check` follow the folder's `modules.json`, and refuse a step whose weights are not the pulled ones or a cast of them.
`--assume-start` does not lift that. Refusing every unknown weights file was weighed and dropped: checkpoints hold optimizers, and a value
head is rightly left behind.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_a_step_of_an_embedder_that_was_trained_or_added_is_refused`.

**Cost.** Sites must freeze the steps.

**Still open.** curl sends two files and cannot show it. Nor is a pickle that a trainer saves beside the adapter looked into.
The verifier [later](embedder-step-verified.md) came to stop such a run, however it is saved or sent.
