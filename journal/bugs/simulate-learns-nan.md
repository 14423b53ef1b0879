# `simulate` learnt the text "NaN" from a data frame's empty cells

**Found by:** a model-run test of the clients.

**How it showed:** The same rows gave other records as a list than in a file.

**Cause:** Only the JSON reader took NaN for an empty cell.

**Fix:** Rows that are given as values are treated alike.

**Test:** `test_nan_in_a_row_is_an_empty_cell_as_in_a_file` in `tests/train/test_splits.py`.
