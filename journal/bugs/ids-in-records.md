# `records` took ids for notes

Six kinds of table made `exactmerge records` write patients' ids into the text, with no message or with one about other rows.

| The table | What happened | Now |
|---|---|---|
| A title such as `Note,confidential`, as wide as the header or wider | The title became the header | A title of one cell, or with a colon, is passed over. Any other is refused |
| Two exports end to end, with their columns in another order | The second was read under the first one's header | Refused |
| `Referral #` beside `Referral text`, and `--text Referral` | Punctuation did not count, so the numbers matched | `#` counts |
| Rows that begin with a name that the header lacks, as R writes them | With `--skip-bad`, the rows whose last cell was empty were kept, one column off | Refused |
| Rows that end with a delimiter, and one that lacks a cell | With `--skip-bad`, only the bad row was kept | Refused |
| An open quotation mark, and an inch mark in a later row | That is valid CSV, so the rows between became one note | A bad row |

The first two had one cause: the reader ranked the rows that could be a header, and never asked whether the loser disagreed. A row that has all the names is now the header, a repeat of it,
a patient's row with a figure in it, or a reason to refuse. The next two took the header's width for right when most rows had another.

Rows with a name in front, whose last column is empty throughout, look like rows that end with a delimiter. Refusing them only if the names count from 1, as R's do, left other names leaking.
So rows that are wider than their header are always refused, and the message says to end the header with a delimiter too.

The ranking leaked again, and [the header is now found from the table's shape](../table-shapes.md).

With `--skip-bad`, a turn that could not be read left its conversation in, so an answer followed the wrong question. And a merged cell was empty below its first row, which dropped an age from a prompt in silence.
