# A checkpoint that is resumed under another alpha multiplies the earlier rounds

**Found by:** a model-run test of the clients and of training.

**How it showed:** A site pulled one version twice, with alpha 16 and 32, and resumed the first's checkpoint. The model then held
round 1 twice.

**Cause:** The scale is judged only where the config differs from the stamp.

**Fix:** A workspace numbers the scales at which it pulls one version at one rank. The first is as ever. A later one spells its number in binary, by
negating the first component of its last matrices, in both factors (`client/site/scales.py`). A Learner does the same. A push that has the scale of one pull
and the mark of another is refused, unless it is vouched for.

The first idea was to ask whether the product holds its start nearer once or at the ratio of the two scales, as for a config that was edited. It was
not built: a second round can rightly double the first, and a checkpoint at half the scale that has doubled it looks right. Signs that follow from the scale alone would need no
record, but would change the start of every site that sets an alpha, and of every program that builds its start from the head.

**Test:** `test_a_checkpoint_that_is_resumed_under_another_alpha_is_refused` in `tests/client/test_wrong_starts.py`. `tests/train/test_resumed.py` has
a real Trainer, both directions, hard training that passes, and a Learner.

**Cost:** A program that builds its own start at a scale that its workspace also pulled, and not first, needs `assume_start`.

**Still open:** The two pulls must be in one workspace, and the push too. So a checkpoint that is carried to a new workspace with another alpha passes, as does a push with curl.
