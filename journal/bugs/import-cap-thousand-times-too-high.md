# `site import` read a cap a thousand times too high

**Found by.** A model-run test of the admin's tools.

**How it showed.** `5,000.000` and `5.000,000` each gave a cap of 5,000,000.

**Cause.** One number could mix its separators of thousands.

**Fix.** It may have only one kind. These cells are refused, with their line.

**Test.** `tests/ops/test_repeats.py`: `test_three_decimals_are_not_taken_for_thousands`.

**Cost.** Nothing.
