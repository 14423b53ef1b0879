# A fresh Learner sent one adapter round after round

**Found by.** A model-run test of the training connectors.

**How it showed.** With `fresh=True`, one `output_dir` and `resume_from_checkpoint`, the Trainer loaded round 1's adapter and took no step.
It counted in four rounds.

**Cause.** A Learner's uploads count as stamped, which turned off both checks for repeats. Nor did the Learner ask whether the adapter that
it pushed was the one that it drew.

**Fix.** The cluster's checks apply to stamped uploads too. And the Learner draws the first row of each A from the site's name and the
version (`train/fresh.py`). Before a push it looks for the mark of every earlier version, which shows a checkpoint however far it was
trained on, and needs no stored state. Remembering the drawn A was the first idea. It would have refused a restarted site that resumes this
round's own checkpoint, and code that draws its own A.

**Test.** `tests/train/test_wrong_starts.py`, `test_a_fresh_learner_refuses_the_checkpoint_of_a_round_that_it_never_pushed`, and the one
after it for what must still pass.

**Cost.** None. An adapter that the user's code draws has no mark, and is judged as at `pull --rank 0`.
