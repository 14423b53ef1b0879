# Prose was dropped as a date

**Found by:** a model-run test of a whole programme.

**How it showed:** Forty words a record in `treatment_to_date` were left out in silence.

**Cause:** Any field whose name ended in `date`, `time`, `id` or `url` was a label, whatever it held.

**Fix:** Such a field is a label only if it holds a code, an address, or few letters: 48 beside a digit, which fits a date with its weekday and zone, and else 16, as in "not recorded".
One record over that stops the command and names the field. A field whose every value is that short still passes for a label.
Parsing the dates instead would refuse every local spelling that the parser lacks.

**Test:** `test_prose_is_no_label_whatever_its_fields_name_ends_in` in `tests/train/test_records_as_saved.py`.

**Cost:** A file with a long remark in a column of dates now needs `--ignore`.
