# A table whose notes came first was trained

**Found by:** a model-run test of the clients.

**How it showed:** A `.txt` file had a header, and notes of two lines without quotes. Its record numbers were trained on if the notes came first, or a name was `MRN#` or `Note (free text)`.

**Cause:** [The rule for uneven rows](tables-and-text-mistaken.md) wants plain names, and cells in the second line.

**Fix:** Any other first line of names counts as a header if two later lines have its cells, and either a column is named `note` or `text`, or most such lines have a record number of five digits or more.
We first let the older rule take names with signs, and numbers of four digits. That refused notes that begin `Cough (dry),fever` and have dates such as `March 4,2026`.

**Test:** `test_and_one_whose_notes_come_first_or_whose_names_have_signs` and `test_sentences_with_commas_stay_text` in `tests/train/test_records_as_saved.py`.

**Cost:** Text is refused if it begins like `Note,urgent` and has two more commas without a space, outside numbers.
The verdict changed for none of 5,418 text files on a Debian machine. Of 5,000 generated files of notes each, refusals stayed at 0 with ordinary punctuation. They rose from 56 to 57 if one comma in nine had no space, and from 161 to 181 if none had.

**Open:** Such a table passes with neither that name nor such numbers, since hasty prose can have the same bytes. That test file has it as an expected failure.
