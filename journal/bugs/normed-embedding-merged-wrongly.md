# An embedding that norms its rows was accepted as a target

**Found by:** a model-run test of transformers' model families.

**How it showed:** MuseGlimmer's export was 5.5% off the only site's model, since PEFT adds the factors after the norm, and the merge before it.

**Cause:** The probe of a layer's own `forward` used a row of ones and a row of zeros, which a norm leaves as they are.

**Fix:** It uses random rows, for linear layers too. That also bars Inkling's embedding.

**Test:** `test_an_embedding_that_is_more_than_a_table_is_no_target` in `tests/train/test_families.py`.

**Cost:** A model that was already created with such a target keeps it. The verifier and a `Learner` refuse to train it, so its sites need `--targets` that leave it out.
