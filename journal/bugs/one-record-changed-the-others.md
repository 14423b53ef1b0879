# One record changed how 400 others were read

Found by a model-run test of private training. Two files differed in one record, whose tool had an older schema. Versions trained on them at an epsilon of 1 were 19 deviations of the noise apart, where 0.3 is allowed.

**Cause.** Whether a tool call's null was padding was decided for the whole file. The one record made the null of all the others count as padding. Clipping bounds only a record's own gradient.

**Fix.** A record's reading depends on that record alone, with or without `--epsilon`. A switch would have left two readings of one file, and a new record could still have looked like an edit of the old ones.
Traces of padding elsewhere in the file can only get a record refused.

Two other meant nulls were dropped in silence, and are mended with it. A model-run test of tables found that `$ref` was not followed, so a required null in a nested pydantic model was lost. `referencing` now resolves it.
And a null under a key that the schema does not list was taken for padding though nothing showed any.

**Cost.** A file that Arrow has padded and that has no schemas is now refused until the site gives `--ignore null`. Its nulls were dropped if only other tools filled them, which was a guess.

**Tests.** `tests/train/test_nulls.py`: `test_a_record_reads_the_same_alone_and_in_any_file_that_is_not_refused`, and the two after it.
