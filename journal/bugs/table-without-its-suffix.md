# A table without its suffix was trained with all its columns

Superseded in part by [piped-text.md](../piped-text.md).

**Found by:** a model-run audit of the open bugs.

**How it showed:** A CSV file that was piped, or named `.txt` as a spreadsheet's export with tabs is, became one record for each line. The patients' names were in each.

**Cause:** Only the suffix showed a table. We had thought that nothing tells one from sentences with commas.

**Fix:** Programs write no space after a separator, and people do. With that punctuation taken out, text is refused if its first line is a row of names, or four lines in five have as many columns.

| Option | Outcome |
|---|---|
| Equal numbers of columns alone | Built first. It missed two real files whose rows end early, and would miss notes whose line breaks have no quotes. |
| Refuse all plain text from a pipe | Not built. It breaks right uses, and misses `.txt`. |
| Count a comma with a space too | Not built. "Private, rest." is a row, and "Otherwise, rest." is a sentence. Notes from one form have equal numbers of commas. |

We ran the rule on the text files of a Debian machine and its Python packages. Of 10,517 named `.txt`, `.md` or `.rst`, it refused 39. Those whose beginnings we read are tables or lists of definitions.
Of 75 named `.csv` or `.tsv`, it noticed 50. The other 25 hold numbers, and 23 of them have spaces between their columns. It takes the notes of all eight example clinics.

**Test:** The tests of tables and of sentences in `tests/train/test_records_as_saved.py`. A table with a space after each comma is expected to fail there.

**Cost:** Lines that each have a tab, or as many commas without a space, must be given as JSON.
