# Two drains at once were both accepted

**Found by:** a model-run test of the store.

**How it showed.** Two of four nodes were drained in the same moment. Neither could finish.

**Cause.** The rule counted the other nodes, and guarded only its own keys.

**Fix.** It is guarded against any drain that has begun since its view.

**Test.** `tests/rounds/test_placement.py`: `test_of_two_drains_that_were_judged_on_one_view_only_one_lands`.

**Cost.** None.
