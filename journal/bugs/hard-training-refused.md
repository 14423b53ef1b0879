# Very hard training at rank 1 was refused, with no way out

**Found by.** A model-run test of the fixes to starts.

**How it showed.** After 400 steps at 2e-2 from the pulled adapter, round 2's push was refused as made afresh, also with `--assume-start`. 0.5.0 took it.

**Cause.** The rule against [one fresh matrix](one-fresh-matrix.md) expects training that loses its rows to do so in many matrices. With one or two
rows to a matrix it can happen in a few, and those look just like fresh ones that have learnt their start again.

**Fix.** Where those matrices have rank 1 or 2, the message says so and `--assume-start` overrides the rule.
Dropping it at those two ranks would pass 7 more of 120 adapters with a fresh matrix, each of which erases rounds.

A model-run test of the clients met the same at rank 4. So at higher ranks the flag overrides it too, if the matrix's rows still lean to their starts at all. A fresh one's do so half of the time.
`journal/code/wrong_starts.py hard` trains for 80 and 160 steps at 8e-3 to 2.5e-2, at ranks 1 to 16. From round 2, of 180 adapters of each kind, these were refused:

| | 0.5.0 | Now | With the flag, before this | With the flag, now |
|---|---|---|---|---|
| Right | 45 | 54 | 46 | 45 |
| One fresh matrix | 159 | 171 | 163 | 162 |

All nine right ones that only this rule refuses lean to their starts, and none was trained at 8e-3. Passing whatever leans so without the flag would spare them, and would merge
2 more fresh ones of this run and of the gentler one together. A refusal can be overridden, and a wrong merge cannot be seen.

**Test.** `test_rows_that_hard_training_has_carried_off_may_be_vouched_for` in `tests/arithmetic/test_signs.py`.

A Learner had no such flag, and so no way in: SGD at 0.4 was refused in round 2, on a model whose `max_update` was raised. `round.push` now takes `assume_start`,
and `tests/train/test_wrong_starts.py` has `test_a_lone_row_that_training_has_carried_off_may_be_vouched_for`.

**Cost.** Such a push needs the flag, which it did not in 0.5.0. With the flag, one fresh matrix at those ranks is judged as in 0.5.0.

**Still open.** Training that also loses half of a matrix's starting product is refused whatever the site says, as in 0.5.0.
Those are the 45. The test after the one above is the expected failure.
