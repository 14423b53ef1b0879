# Matrices that were never trained excused a changed scale

**Found by.** A model-run test that rebuilt situations from public bug reports.

**How it showed.** Round 1 trained two targets. A site pulled all of them and multiplied `lora_alpha` by four. Its push was accepted, and
round 1 counted four times.

**Cause.** The check took a majority of all matrices. One whose start is zero looks the same at any scale, and voted that nothing was
multiplied.

**Fix.** Only matrices that have learnt something vote.

**Test.** `tests/client/test_wrong_starts.py`, `test_matrices_that_no_round_has_trained_do_not_excuse_another_scale`.

**Cost.** None.
