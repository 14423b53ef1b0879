Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# One fresh matrix among right ones passed after hard training

**Found by.** A model-run test that rebuilt situations from public bug reports. The journal had admitted it.

**How it showed.** One layer's keys were missing from the file, so PEFT drew it anew. After 50 steps at 3e-3 the push was accepted, and that
layer lost all that round 1 had taught it.

**Cause.** A matrix passed if its product held half of its start's, which was meant for components that are mixed anew. Hard training learns
that much again.

**Fix.** Such a matrix is refused if its rows are not on the side of their starts and do not span half of them, while three quarters of the
upload's matrices are on their side. See [signed-starts.md](../signed-starts.md).

**Test.** `tests/arithmetic/test_signs.py`, `test_one_fresh_matrix_that_has_learnt_its_start_again_is_refused_and_a_reordered_one_is_not`.

**Cost.** At ranks 1 and 2, [very hard training](hard-training-refused.md) can need `--assume-start`.

**Still open.** At ranks 1 and 2, 3 of 120 pass, since a lone row can learn its start's direction, and points the same way half of the time.
`test_at_rank_1_one_fresh_matrix_that_has_learnt_its_start_again_is_refused` is expected to fail.

**Tried and undone.** Such a row keeps what was drawn for it, and so has turned further than the adapter's other rows. A rule refused a matrix if the tangent of its turn was above 0.5, and three times the
adapter's median for rows of that length. That refused all 120, and no right adapter of `journal/code/wrong_starts.py pulled`.

`journal/code/lone_rows.py` trains four layers of MiniLM at rank 1 for 30 to 300 steps. At 1e-3 and 3e-3 a right adapter's largest ratio was 0.9 to 1.4, and a fresh
matrix had 6.1 to 333. Without allowing for the rows' length, right ones reached 2.7. At 1e-2, where one run ended in NaN, right ones had up to 24 and a fresh one as little as 0.6.
And it [refused plain SGD and layer-wise rates](uneven-training-refused.md).
