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

**Still open.** At ranks 1 and 2, 3 of 120 passed, against 10 before. A lone row can learn its start's direction, and points the same way
half of the time.
