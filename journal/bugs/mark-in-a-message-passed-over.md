# An answer that its own message marked as bad was learnt

**Found by:** a model-run test of the clients.

**How it showed:** Answers with `"label": false` or `"loss_scale": 0` in their message were trained on, without a word.

**Cause:** Only a record's fields were checked for unknown numbers and truth values.

**Fix:** Those of a message and of its parts are refused too, unless the chat template names the message's field.

**Test:** `test_a_messages_unknown_number_or_truth_value_is_refused` in `tests/train/test_answers.py`.

**Cost:** Harmless ones, such as a count of tokens, must be named with `--ignore`.
