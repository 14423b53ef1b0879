# An embedding that the output head also reads was accepted as a target

**Found by:** a model-run test of transformers' model families.

**How it showed:** DeBERTa's export was 3.4% off the only site's model. The merge changed the head, which had trained without those factors.

**Cause:** No shared parameter shows that tie, and only the code of the layer's parent was read.

**Fix:** The code of every module above an embedding is read. If one takes the whole weight, or passes the layer on as an argument, it is no target.

**Test:** `test_an_embedding_that_is_more_than_a_table_is_no_target` in `tests/train/test_families.py`.

**Cost:** A model that was already created with such a target keeps it. The verifier and a `Learner` refuse to train it, so its sites need `--targets` that leave it out.
