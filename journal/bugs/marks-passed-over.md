# Marked answers were learnt

**Found by.** A model-run test of the training connectors.

**How it showed.** Four files trained with the loss of the unmarked one: a record's mark under `--field`, a mark on a
part of a message, `"train": "no"`, and a marked message beside the whole `text`.

**Cause.** Marks were looked for only on the chosen messages, and on a record only on one of the two paths and with a
known value.

**Fix.** Both paths check the fields that they leave: a record's mark that is not plainly harmless is refused, and so is
a marked turn beside the body. A marked part or tool call is refused unless its message is marked too. A search at every
depth was rejected, since a tool's argument may well be a `weight` of 0.

**Test.** `tests/train/test_records.py`: `test_a_mark_or_a_text_that_would_be_passed_over_is_refused`, and
`test_true_repeats_and_marks_that_bar_nothing_are_read` for what must still pass.

**Cost.** A field such as `training` that holds words needs `--ignore` under `--field` too.
