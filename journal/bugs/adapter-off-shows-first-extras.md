# With its adapter off, a Learner's model had the extras of its first load

**Found by:** a model-run test of the clients and connectors.

**How it showed:** With `fresh=True` and extras, `disable_adapter()` gave a model that was 0.89 of all training away from the merged one. A loop of one's own that takes it for a reference trained against the wrong model.

**Cause:** PEFT keeps each module that is trained whole twice, and uses the original while the adapter is off. A new version was put only into the copy that is trained.

**Fix:** It is put into both.

**Test:** `test_with_its_fresh_adapter_off_the_model_is_the_merged_one_extras_too` in `tests/train/test_learner.py`.

**Cost:** One more copy of the extras in each round.
