# `records` let unnamed cells through, and refused ordinary files

Found by a model-run test with files like those of public bug reports. The first eight put names, numbers or whole rows into the records or a message.

| The file | Cause | Now |
|---|---|---|
| A title that has the typed name | Rows were ranked by the names | [The shape decides](../table-shapes.md) |
| The header `Referral,Text`, and the name `Referral text` | So were delimiters | The same |
| A hidden sheet that has the column | So were sheets | It is read only by its name |
| Two stray quotation marks, with a padded cell between | Every line had to look like a row | Two such lines, or one id, make it bad |
| A second export with a renamed column | Only a row with all the names counted as a header | Refused |
| A quotation mark that is not doubled, in a cell of several lines | Reading went on within the cell | The bad row runs to the cell's end |
| A text box in an `.ods` file | calamine gives all text within a cell's element | Drawings are taken out first |
| JSON with a key for each patient | The refusal listed the keys | It lists only keys that all records have |
| Headings with colons, and the type `Comment` in a row | The ranking | The shape decides |
| A note whose commas outnumber the real delimiters | The ranking | The same |
| A header of two rows | Merged cells were filled only below it | They are filled first |
| An error, or a formula without a value | calamine gave an empty cell | A bad row |
| Half a turn, with a number that is another thread's id | Any word counted as the id | Only a whole cell does, and the row before a part is bad too |
| A letter that begins `Dear Dr Lee,` | A line's last comma counted as a delimiter | It is read |
| A byte order mark, and `--encoding cp1252` | The option won | The mark wins |
| One cut letter | The whole file was refused | A bad row |
| An attachment in windows-1252 | UTF-8 was assumed | Its `contentType` decides |
| A decimal in `max()` | JMESPath knows a type by its name | It works |
| An absent field named `Weight (kg)` | It was run as an expression | A key of any record is a field in all |
| A FHIR Bundle | It was one record | Each resource is a row |
| A space in the last column | calamine holds every cell up to it | Distant columns are moved up first |
| A web page named `.xls` | It was read as CSV | Refused as a web page |

**Tests.** `tests/train/test_table_shapes.py` saves and damages seeded tables that have a marker in every unnamed cell. `tests/train/test_tables.py` has single cases.
