# Some tables with a header were trained, and some text was refused

**Found by:** a model-run test of the fixes at sites.

**How it showed:** Two piped tables were trained with the patients' names. One had a column `Überweiser` and notes of two lines, and the other had notes that begin with a space. 200 plain notes were refused because the first was `No fever,no cough` and the second had `1,000`.

**Cause:** [The rule for tables](table-without-its-suffix.md) wanted an ASCII letter at the start of a name, took `"," ` for punctuation, and believed a header after any comma in the next line.

**Fix:** A name may be in any script. Under a header, a separator counts even with a space after it, if most rows are as wide as the header. If they are not, some row must have a separator that is not within a number.
HTML's entities, `<br>` and no-break spaces count as prose.

We did not ask for some share of rows as wide as the header. One note of a database's output can have hundreds of lines, and a missed table costs more than a refusal.

**Test:** `test_so_is_a_table_of_another_make` and `test_sentences_with_commas_stay_text` in `tests/train/test_records_as_saved.py`.

**Cost:** Text is still refused if its first line reads as a header and its second has a comma with no space. That now includes Chinese with ASCII commas and no full stop.
A table without a header is missed if its notes have line breaks without quotes, or if each separator is a comma between digits. Lines of text can have the same bytes.
