# A router's step ran another repository's code unasked

**Found by:** A model-run test of the clients.

**How it showed:** An embedder whose `router_config.json` named `acme/steps--pool.Mine` was pulled with no consent, and
sentence-transformers 5.7 ran that class as it loaded the base.

**Cause:** Only `modules.json` was searched for classes. For the same reason, a router's own `.py` file did not travel, nor the
steps of an older router, which are in its `config.json`.

**Fix:** One function reads the classes from both kinds of file, for what travels and for what needs consent. `auto_map` is left
out: transformers asks for those itself.

**Test:** `test_code_that_a_step_names_in_another_repository_needs_consent_too` in `tests/train/test_own_code.py`, and the
embedder of `tests/train/test_companions.py`.
