# Part of a record's text was dropped without a word

**Found by.** A model-run test of the training connectors.

**How it showed.** The answer "no" beside a text with "note" in it was taken for a repeat. A second tool call vanished
under a template that writes only the first.

**Cause.** Both checks were too weak: a substring for the first, and any effect of the whole field for the second.

**Fix.** A text of up to 30 characters repeats only as whole words, and an answer only in an assistant's turn, after the
repeated prompt, or at the text's end. Forbidding repeated answers outright would refuse Alpaca's files. For templates,
each string gets a pin and must show it or change the text. Searching the text for the string was rejected, since a
call's arguments usually repeat the question. Calls given as one object or as JSON text are now read as a list, and
other text in a content's part is refused.

**Test.** `tests/train/test_records.py`: `test_a_mark_or_a_text_that_would_be_passed_over_is_refused`,
`test_a_template_that_writes_only_part_of_a_field_is_refused`.

**Cost.** One more rendering of each conversation. No verdict changed among the cases of `code/answer_masks.py`.
