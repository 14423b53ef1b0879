# A field of numbers or truth values was dropped silently

**Found by:** a model-run test of the clients.

**How it showed:** Records with `"label": false`, which marks a bad answer for TRL, were learnt. An `egfr` of 12.5 never reached the model. Written as text, each stopped the command.

**Cause:** A field without a string counted as empty.

**Fix:** It is refused like any unknown field. Marks and labels are as before, and a row's `idx`, `index` or `__index_level_0__` is now a label.

**Test:** `test_an_unknown_field_is_refused_though_it_holds_no_text` in `tests/train/test_records_as_saved.py`.

**Cost:** A file with a harmless column of numbers needs `--ignore`. With `--field`, the other fields are still the user's to judge.
