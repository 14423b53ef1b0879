# An embedder's step could run another repository's code unasked

**Found by:** a model-run trial of the manual's claims, on [the earlier fix](embedder-code-runs-unasked.md).

**How it showed:** `modules.json` named a step as `acme/steps--pool.Mine`. A pull and `pull.tar` handed the model out without a word. sentence-transformers 5.1.0
then took `pool.py` from that repository, here in its cache of the hub, and ran it.

**Cause:** Consent was asked only if a Python file travelled with the model.

**Fix:** A pull and the archive also read `modules.json`, and want consent if a step's class is another repository's. That covers the models that exist already.

**Test:** `test_code_that_a_step_names_in_another_repository_needs_consent_too` in `tests/train/test_own_code.py`.

**Cost:** Sites of such a model must add `--trust-code`. An embedder's first pull makes one more small request.
