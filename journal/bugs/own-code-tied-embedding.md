# A tied embedding was a target when the config did not mention the tie

**Found by.** A model-run test of the clients and connectors.

**How it showed.** In a model with its own code the merge changed the output head along with the embedding, and the export was off by 0.44
of the training.

**Cause.** A missing `tie_word_embeddings` was read as false. transformers 4 left it out when it was true.

**Fix.** Unless the config says false, an embedding with no head in the file counts as tied, and so does an `lm_head` with no embedding.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_an_embedding_or_head_that_is_stored_alone_is_tied_unless_the_config_denies_it`.

**Cost.** An encoder with its own code needs `"tie_word_embeddings": false` to train its embedding. A layout is fixed at creation, so older
models keep their targets.
