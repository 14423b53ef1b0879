# Tables that the reader by shape leaks, misreads or refuses

**Found by:** a model-run test of `records`, after [its rewrite](../table-shapes.md).

| How it showed | Cause | In 0.10.1 |
|---|---|---|
| Names became texts under the second header `Pat No.,Note,Patient`. | `_is_short` rules out a row with a final dot or a long heading. | No |
| So they did under a second header with `2026`. | A row with a number must share two headings. | Yes |
| So did a name in a workbook's row that had slipped by a column. | A workbook's widths are not checked. | Yes |
| The Hindi for "disease" matched the column "patient". | `plain_heading` drops combining marks. | Yes |
| Padding in a union without constants was learnt, even with `--ignore null`. | `requires` is true if any member requires the key. | No |
| `--skip-bad` wrote a conversation without its broken turn, if its id had a comma, or if the turn's second line had tight commas. | A broken line's first piece passes for its id. | No |
| So it did if the id in a cut JSON line had an escape. | `JSON_PAIR` matches no backslash. | Yes |
| `Walk-in` for an id, or two cells that equal headings, got the file refused, whatever the options. | The row passes for a second header. | No |
| A formula's empty result in an `.ods` file was a bad row. | LibreOffice gives it no type. | No |
| `#NV` became a label. | Only English errors are known. | Yes |
| `train` listed the patients that were an object's keys. | One null makes the values' types differ. | Yes |

**Fix:** Open.

**Test:** `tests/train/test_open_tables.py`.
