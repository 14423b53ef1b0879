# A table of record numbers and dated notes was trained

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A `.txt` file had the header `mrn,note`, and notes of two lines without quotes. Each began with a date. The record numbers were trained on.

**Cause:** [An earlier fix](tables-and-text-mistaken.md) wanted a separator that is not within a number, and took `480210,2026` for one number.

**Fix:** Under a header, a comma between digits counts if it ends the first word of the second line. `Give 1,000 ml` stays text.

**Test:** `test_so_is_a_table_of_another_make` in `tests/train/test_records_as_saved.py`. Its cases with no header and with uneven rows, or commas only between digits, are expected to fail.

**Cost:** Text is refused if its first line reads as a header and its second begins with a number such as `1,000`. Such a table is still missed if its first cell has two words.

**Open:** Uneven rows also pass under a title, or with a space after each comma. Sentences can have those bytes too, and earlier widenings refused right text, so we tried none. That test has each case as an expected failure.
