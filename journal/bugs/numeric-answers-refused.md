# A number as an answer was refused, or dropped

**Found by:** a model-run test of what others have reported of similar tools.

**How it showed:** `"output": 4` and `"input": NaN` stopped the command. Beside a `text`, `"answer": 4` was dropped in silence.

**Cause:** Only JSON strings counted as text, though a table's export writes numbers bare, and Python writes an empty cell as NaN.

**Fix:** The decoder reads NaN as null. A number or truth value in a prompt, an answer, a message or the chosen field is text, in the file's own spelling, so 4.50 stays 4.50.

**Test:** `test_a_number_is_an_answer_as_it_is_written_and_nan_is_an_empty_cell` and the one after it in `tests/train/test_records_as_saved.py`.

**Cost:** A number under a name such as `output`, beside a `text`, now stops the command as a string there does. It needs `--ignore`.
