# A table's empty columns had a conversation refused

**Found by.** A model-run test of the training connectors.

**How it showed.** A record with `messages`, and with null for `prompt` and `completion`, was refused with advice that
would have dropped it.

**Cause.** The form was chosen by which keys were there.

**Fix.** It is chosen by which hold text.

**Test.** `tests/train/test_records.py`: `test_a_tables_empty_columns_do_not_choose_the_form`.

**Cost.** None.
