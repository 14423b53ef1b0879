# A resumed checkpoint counted after a withdrawal

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** A site withdrew and pulled again, and its Trainer resumed the last checkpoint without the verifier. The push was accepted under `--allow-unverified`, and the version had learnt the withdrawn record.

**Cause:** A stamp is taken to show that work is later. But it is in the config, and a Trainer resumes only the weights. Within one round their factors show the same start.

**Fix:** Only a proof lets work into the round of its site's withdrawal. A `Learner` without one tries that round once, and then waits for the next.

**Cost:** A site without proofs, as on MLX, sits that round out, as it did in 0.10.1. A round that needs it waits for a discard.

**Test:** `test_a_checkpoint_from_before_a_withdrawal_is_refused_though_it_was_resumed_on_a_later_pull` in `tests/client/test_withdrawn_and_later_work.py`.
