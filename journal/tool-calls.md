# Giving a template its tool calls

**The problem.** The reader parsed each call's `arguments`. A template that joins them to its markers then failed, as 5 of 88 real ones did in a model-run survey, and one that prints them wrote Python's spelling with no error.
Data that had been through Arrow also had every other tool's arguments as null, and those were in the loss under 78 of the 88.

## The form of the arguments

| Option | Outcome |
|---|---|
| Pass them as the record has them | Not built. A template with `tojson` quotes text a second time, in silence. |
| Pass a dict that raises when it is printed, and then try text | Built first, and failed its tests. transformers copies messages into plain dicts. |
| Pass values, and use text if that fails or shows Python's spelling | Chosen. Text keeps the record's own spelling. |

## Nulls

| Option | Outcome |
|---|---|
| Warn | Not built. The model would still learn them. |
| Look for equal keys across the file | Not built. A record's meaning would change when another is added, and so would its hash. |
| Drop a null unless the schema requires that argument | Chosen. An optional argument that is null says what leaving it out says. Strict schemas require every argument, so theirs stay. |

Arrow never pads JSON within a string, so that is taken as it is. A deliberate null in an object, with no schema beside it, is dropped. No rule on the record can keep it: Arrow turns the calls `{"a": 1}` and `{"a": 1, "b": null}` into the same bytes, once any other call has `b`.
