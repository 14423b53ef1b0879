# A precomputed reference stayed when the version was switched in

**Found by:** a model-run test of the clients, as a lead.

**How it showed:** A `DPOTrainer` with `precompute_ref_log_probs` began a round ahead of its version. At a rate near 0, its rewards went from 0 to 1.48 at the switch. So it took the other sites' learning for its own, and the upload was verified.

**Cause:** The switch renews a frozen adapter, but these log probabilities are columns of the trainer's data set.

**Fix:** The callback tells the round of such a trainer. The round then begins again at the switch and keeps its work, as under DeepSpeed. A refusal would have ended programs that can go on.

**Test:** `test_a_trainer_that_has_worked_out_its_reference_does_not_go_on_under_another_version` in `tests/train/test_ahead.py`.

**Cost:** Such a round makes its trainer twice, so [the next does not begin ahead](reference-worked-out-twice.md).
