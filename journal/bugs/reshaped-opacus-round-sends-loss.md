# A round that changed its shape did not see Opacus

**Found.** By a model-run test of the fixes to training.

**How it showed.** A site set another rank and called `load_newest()` inside a round, and then trained with Opacus. Its
`eval_loss` was sent. Without Opacus, `loss` was missing, and a `share` from before the restart still scaled the weight.

**Cause.** The round's loss meter, model and fingerprint stayed with the parameters that the new shape had replaced.

**Fix.** `load_newest` calls `Round.start_again`, which renews them and the share. That Opacus had a hand in the round before is
remembered. The Learner refers to its round weakly, since a cycle would keep the model in memory after its last use.

**Test.** `tests/train/test_learner.py`, `test_a_round_follows_its_model_into_another_shape`.

**Cost.** One more fingerprint of the adapter for each load inside a round.
