# An edit of the last line passed for an append

**Found by:** a model-run test of the clients.

**How it showed:** A text file had no final newline. During the round its last record, "sepsis", became "sepsis was ruled out", and the steps on the old text were uploaded.

**Cause:** A file that still began with its old bytes was taken to have all its records.

**Fix:** That shortcut now needs a line break where the old bytes end. Otherwise the records are compared.

**Test:** `test_words_that_are_added_to_an_unended_last_line_edit_its_record` in `tests/train/test_source.py`.

**Cost:** None.
