# `train` pushed without noise after the admin had set an epsilon

**Found by.** A model-run test of the training connectors.

**How it showed.** The setting was made during a round. `train` printed a warning, and sent the update and its loss.

**Cause.** The settings were read only between rounds, and a site spends nearly all its time within one.

**Fix.** `train` asks again just before it pushes.

**Test.** `tests/train/test_spending.py`: `test_an_epsilon_that_is_set_during_a_round_stops_its_plain_push`.

**Cost.** That round's training is lost.
