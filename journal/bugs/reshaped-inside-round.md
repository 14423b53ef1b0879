# A Learner that lowered its rank inside a round erased earlier rounds

**Found by.** A model-run test of the training connectors.

**How it showed.** `learner.rank = 4; learner.load_newest()` in the loop's body, and then a push. The merge subtracted the start of rank 16
from an adapter of rank 4, which erased components 5 to 16.

**Cause.** A `Round` kept the stamp that it began with. And `push_factors` and the cluster took factors of a lower rank than their start,
which `push` refuses.

**Fix.** A push takes its stamp from what the Learner holds, so any change of shape inside a round now works. It is refused after a load
that did not finish. The cluster refuses, on every route, factors that leave out learnt components of their start, unless they are vouched
for.

**Test.** `tests/train/test_wrong_starts.py`, `test_a_learner_that_is_loaded_in_another_shape_inside_a_round_pushes_what_it_trained`, and
`tests/client/test_wrong_starts.py`, `test_factors_from_memory_do_not_drop_part_of_their_start_unasked`.

**Cost.** A program that prunes components on purpose must give `assume_start=True`.
