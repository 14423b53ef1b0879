# Records from a clinic's table

## The problem

A model-run trial as a new user could train on none of what a clinic exports: CSV, a workbook, FHIR's NDJSON, or a chat whose speakers are a patient and a nurse.
Only the first bad line was named. For a field `mrn`, the refusal's first advice was to move it into the record's text, which invites training on identifiers.

## The options

| Option | Why it won or lost |
|---|---|
| `train` reads tables itself | It reads its file again before each upload, to notice an opt-out, and `evaluate` and `simulate` would need the same fifteen options. Nobody would see the file that is trained on. Not built. |
| pandas or `datasets` reads the table | By default they make `007` a number and `NA` a missing value, and they give no line for a row. Not built. |
| A command that writes JSON Lines, on the `csv` module, calamine and JMESPath | Chosen. The result can be read and approved, and one library reads `.xlsx`, `.xls` and `.ods`. |

The two libraries are an extra, since a node needs neither. `site import` and this command share how bytes become text and how headings compare.

## What keeps other columns out

- A row of another width is bad, even if the cells beyond the header are empty. One comma without quotes moves every later cell, so an id could stand under the note's heading.
- Quotes are strict. An open one would otherwise swallow the next rows, ids and all.
- A JSON object is never written, since nobody has named its fields.
- Two rows that could be the header, with other columns, are refused. [Choosing between them](bugs/ids-in-records.md) made ids the text.

A patient is held out by a hash of the id. A shuffle gives the exact share, but moves patients from the test into the training with each new export. Leading zeros are dropped first, since spreadsheets drop them.

## What was measured

A script saved three samples again in 146 ways: 68 of a CSV file, 42 of a workbook and 36 of JSON Lines. 112 gave the same records, 12 had a changed text and kept it, and 19 were refused with their cause.
Three crashed, for one reason: a preview under an ASCII locale. Commands now escape what the locale lacks.

A site has about 10,000 records. These files have 100,000, each of 80 words, and a tenth of the patients are held out. The machine was overloaded, so the figures are CPU seconds of one run.

| File | Size | CPU time |
|---|---|---|
| CSV | 62 MB | 7.2 s |
| Workbook | 25 MB | 7.2 s |
| Nested JSON Lines | 81 MB | 11.6 s |

All three gave the same bytes. A small file takes 0.25 s. The profile is flat, with most of the time in Python's work for each cell. It runs once for each export, so it was left so.
