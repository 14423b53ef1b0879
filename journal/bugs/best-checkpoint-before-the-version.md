# `save_strategy="best"` saved checkpoints that the round could not resume

**Found by:** a model-run test of the clients, as a lead.

**How it showed:** A round that was ahead saved two checkpoints of the version before its own. Their loss also stayed the one to beat, so none was saved after the switch.

**Cause:** Under that strategy the Trainer decides to save after its evaluation, and no callback is asked again.

**Fix:** Where the callback holds back a checkpoint, it holds back that evaluation too.

**Test:** `test_no_best_checkpoint_is_saved_before_the_version` in `tests/train/test_ahead.py`.

**Cost:** Under that strategy, a round with late work has no evaluations during its training.
