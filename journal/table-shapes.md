# Finding a table from its shape

## The problem

`records` took for the header whichever of the first 100 rows had the user's names, under whichever delimiter. That ranking had been [patched once](bugs/ids-in-records.md).
A model-run test then [got unnamed cells into the records](bugs/tables-read-by-their-names.md) in eight more ways. With a ranking, a slip in a name is not refused: some row will have the word.

## The options

| Option | Outcome |
|---|---|
| Rank more finely | Not built. The last patch made one of the new leaks, since a heading with a colon then lost to a patient's row. |
| Always take the first row and demand `--delimiter` | Not built. Reports have titles, so the title would be the header. |
| `csv.Sniffer` | Not built. It judges only the first row, and always gives an answer. |
| **Decide from the shape, and let names only match or refuse** | Chosen. |

The delimiter is the one that splits most rows evenly. The header is the first row that has a cell over each column that most rows fill. Its rival is a later row that has words over the columns of numbers, dates and ids.
Two likely readings are a refusal, which needed `--delimiter` and `--header-line`.

## What the tests taught

The first version passed all 23 scripts of the report. In 4,000 generated tables it leaked nothing, but misread 28 of the 1,514 sound ones, and four of those in silence:
a repeated header was taken for the header's rival, which dropped the rows above it. So a generator must also demand that a sound file gives every record.

Another 54 hand-made tables then showed what the generator lacked. Most were tables of words alone, where a second header has the shape of any row. So a short list of usual headings can get a file refused. It never chooses a reading.

Quoted lines that hold other patients' rows and a letter with a greeting were one check erring both ways. Counting delimiters cannot settle it. A line now counts as a row if it has an id like those of its column, in that column's place.

Random bytes crashed nothing in CSV. A workbook with bytes missing made `zipfile` raise `ValueError`, which is now a refusal.

What has the bytes of a sound table still passes: a row with a comma too many and a cell too few, a title that fills most columns of a table without a header, and a second table of words alone under headings that are all new and unusual.

## Text files

The same reader was tried on `.txt` files, to refuse any text that it would read as a table. It found columns in 7 of the 8 tables that passed as text, but also in 17 of the tests' 20 samples of prose. It may assume a table, and `train` may not.
Two of its signs hold for no sample of prose: a line of usual headings, and a record's number at the start of most lines. They catch five of the eight.

## What it costs

CPU seconds of `exactmerge records` on a shared machine, in two alternating runs. The large files have 100,000 rows, each with a note of 80 words.

| File | 0.10.1 | By shape |
|---|---|---|
| CSV of 47 MB | 3.6, 4.0 | 4.4, 4.8 |
| The same without ids and dates | 6.8, 7.2 | 6.7, 5.5 |
| Workbook | 3.4, 3.9 | 5.2, 5.0 |
| JSON Lines | 2.6, 2.6 | 2.7, 3.2 |
| Four rows | 0.23, 0.30 | 0.27, 0.26 |

A workbook's XML is now read once more, and its peak memory rose from 268 to 330 MB. The others' is about the same.
A workbook with two visible tables needs `--sheet`, even if only one has the columns. A table of one column under a title needs `--header-line`, and so may a table of words alone.
