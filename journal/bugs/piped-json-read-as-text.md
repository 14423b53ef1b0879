# JSON from a pipe was trained as raw text

**Found by:** a model-run test of a whole programme.

**How it showed:** An array of 40 strings from `gpg -d` counted as one record, with its quotes and escapes.

**Cause:** Without a suffix, only a leading object showed that a file was JSON.

**Fix:** An array that begins with a whole string, a list of messages or an empty record is JSON too. So are lines that are all JSON strings, unless the file is named `.txt`, where they are quotations.
We did not choose "JSON if it all parses", since a pipe that was cut would then be trained as text. It is refused.
A table that comes through a pipe is still read as lines of text: nothing tells it from sentences with commas.

**Test:** `test_json_without_a_suffix_is_read_as_with_one` and the two after it in `tests/train/test_records_as_saved.py`.

**Cost:** Piped text in which every line is one quotation loses those quotes.
