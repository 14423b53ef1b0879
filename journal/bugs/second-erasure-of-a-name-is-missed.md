# A recovery missed the second erasure of a name

- **Found by** a model-run test of backups.
- **How it showed.** A name was erased, enrolled again, published and erased again. After a recovery from a copy from before the close, `round drop` needed no `--accept-exposure`. The two versions gave the update away, to a relative error of 1e-5.
- **Cause.** An erasure showed only by the mark of its name being new, and the copy had that mark already.
- **Fix.** Each further erasure of a name writes the next mark of a chain. A recovery, a restore and a snapshot with a gap look for the first mark that their state lacks.
- **Cost.** One key for each repeated erasure. A second erasure by an earlier release has no mark.
- **Test.** `test_the_second_erasure_of_a_name_stops_a_round_that_comes_back` in `tests/recovery/test_safeguards.py`.
