# A `metrics` token could not replace itself

**Found by:** a model-run test of the admin's roles.

**How it showed:** `admin rotate` of its own name was refused as `forbidden`.

**Cause:** The three routes that the command uses took every role but that one.

**Fix:** They take all roles.

**Test:** `test_the_metrics_token_gets_the_figures_of_models` in `tests/ops/test_people.py`.

**Cost:** None.
