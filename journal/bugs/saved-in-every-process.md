# A folder that every process saved did not load

**Found.** By a model-run test of the training connectors.

**How it showed.** Under torchrun, 4 to 7 of 8 folders named a base with no weights.

**Cause.** Only the first process's `save_pretrained` named the saved base, and the others wrote their config over its.

**Fix.** Every process names the same base, and the first writes it. The others move whole files into place. Having them do
nothing would have lost a save that only one of them makes, as with `save_on_each_node`.

**Test.** `tests/train/test_sites.py`, `test_a_learner_in_two_processes_holds_each_version_in_both`.

**Cost.** None.
