# Tables that the reader by shape leaked, misread or refused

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

**Fix:**

- A row that has headings and lacks its ids is a header however long its cells are. An abbreviation is no sentence, and a year or a month may be a heading.
- A row is a patient's if it has its id, or if it only lacks that and shares a word with its column above.
- A workbook's row is bad if it has a cell just beyond the last heading.
- Headings keep their combining marks.
- A member of a union requires nothing of an object that its types or enums rule out.
- A broken row's first cell is certain only if it looks like an id or begins a sound row too. Quoted and escaped ids are read whole.
- `<text:p/>` is an empty result, errors are known in the usual European languages, and no message lists over 12 keys of one object.

**Cost:** A remark in the column beside a workbook's table makes its row bad, until that column has a heading. Reading a CSV file of 100,000 rows took 2.5 CPU seconds, up from 2.1, in one run on a busy machine.

**Open:** `Walk-in,Rash,Skin`, where no row above has `Rash` or `Skin`, still gets its file refused. It has the shape of a second header whose headings are all new, and to pass that would leak.
A second header now passes if its headings are all new and one of them is a value of the same column above. A slipped row in a workbook passes if its last cell is empty.

**Test:** `tests/train/test_unusual_tables.py`.
