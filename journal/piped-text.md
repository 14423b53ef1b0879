# Text from a pipe needs `--lines`

**The problem.** Whatever did not look like JSON was trained on line by line, unless it looked like a table. Some tables have the bytes of sentences, so a piped query result could be learnt with its patients' names.

| Option | Outcome |
|---|---|
| More rules for tables | Tried three times. Eight of our examples still pass for text. |
| Only JSON unless `--lines` is given, and no rules for tables | Not built. It breaks every use of a `.txt` file, and a spreadsheet's export that is refused today would be trained on. |
| The name `.txt`, or `--lines`, declares text | Chosen. The guess at whether a pipe holds JSON strings is gone. The rules for tables stay, but only ever refuse. |

Reading all else as JSON opened one hole: quoted cells with tabs between them are valid JSON strings in a row. So a string must end its line.
