# A round that began again refused its own checkpoint

**Found by:** a model-run test of the clients.

**How it showed:** A site gave each round its own `output_dir`, and resumed what was in it. The admin changed a setting while round 2 was ahead. The site died of a wrong start, and so did each restart.

**Cause:** A checkpoint that is saved ahead belongs to the last version, and lay in this round's folder.

**Fix:** The callback lets a Trainer save none until its round has its version. The `Learner` saves and carries those steps itself.

**Test:** `test_a_round_that_begins_again_finds_no_checkpoint_of_the_last_version` in `tests/train/test_unsent.py`.

**Cost:** A Trainer that ends before its version comes leaves no checkpoint. One without the callback, or with `save_strategy="best"`, can still save such a checkpoint, which is refused.
