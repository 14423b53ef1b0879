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

The first rule dropped a null unless the schema required that argument. So a model never learnt `{"allergy": null}`, even from a file that Arrow had never seen.
We had argued that no rule on a record can tell, since Arrow turns `{"a": 1}` and `{"a": 1, "b": null}` into the same bytes. That is so only in a padded file, and padding shows.

We saved three calls of two tools in five ways, with datasets 5.3, pandas 3.1 and pyarrow 27:

| Saved by | Arguments | The user's message |
|---|---|---|
| `Dataset.from_list`, or pandas through Parquet | Every call has all tools' keys | Gains `"tool_calls": null` |
| `Dataset.from_json`, `on_mixed_types="use_json"`, or pandas from JSON | As written | As written |

So there are three traces: a null under a key that the tool's schema lacks, a null under a key that only another tool with the same keys ever fills, and messages that all have the same keys.
Calls are grouped by their keys, since `cat` joins files that were padded apart. The first two traces survive the common cleaning that strips nulls only from the messages.

| Option | Outcome |
|---|---|
| Warn | Not built. The model would still learn them. |
| Drop a null unless the schema requires that argument | The first rule. It was silently wrong for every meant null. |
| Keep all nulls unless all calls of the file have equal keys | Not built. It learns the padding of joined files, and drops the nulls of a file with one tool. |
| Refuse every null that the schema does not settle | Not built. A file without padding has one reading, and so has another tool's key. |
| **Let the schema settle what it can, and then go by the traces** | Chosen. With no trace a null stays. With one, a key that the tool never takes goes, and a key that it does take is refused. |

The refusal is for a file in which Arrow has destroyed the difference. Its way out is a word in `--ignore`, which every reader of records has already.

The cost is that a record's reading now depends on its file. Added records can turn a reading into a refusal. They can change it in silence only for a record of a single message, whose keys show nothing.

That cost [voided the guarantee of private training](bugs/one-record-changed-the-others.md). A record is now read by itself, and the traces in its file can only refuse it.
A key that the schema lacks, or that a tool without a schema never once fills in a padded file, is taken for padding.

pandas through Parquet also turns the integer 5 into 5.0 wherever that key is padded. We leave that, since the file then says 5.0.
