# An array of letters was read as one conversation

**Found by:** a model-run test of a whole programme.

**How it showed:** A JSON array of 40 letters with a column `from` was accepted with the weight 1. `--field text` was passed over, so the patients' names were trained on.

**Cause:** The reader took a whole file for one conversation if every item had a key `from` or `role`, and never applied `--field` to a list.

**Fix:** `--field` outranks the guess, and a list that cannot have the field is refused. Without it, an array is one conversation only if some item is a known speaker's turn, with a content.
The letters then stop at their column `from`, by name.

**Test:** `test_a_chosen_field_outranks_a_column_that_looks_like_a_role` and `test_an_array_of_letters_is_no_conversation` in `tests/train/test_records_as_saved.py`.

**Cost:** A file that is a single conversation among unknown roles only must now put it under `messages`.
