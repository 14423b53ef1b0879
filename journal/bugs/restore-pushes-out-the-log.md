# A restore pushed the newest lines out of the admin log

**Found by.** A model-run test that followed up other tests' leads.

**How it showed.** With a full log, a model was restored from a backup that had lines since trimmed. About 1,600 of the
last 10,000 actions went, and older ones stood in their place.

**Cause.** The backup's lines were written at new revisions, and the log is trimmed by revision.

**Fix.** A backup's lines only fill the room that the log has, newest first. Comparing the lines' times was the other
option, but those come from the clocks of different nodes and clusters.

**Test.** `tests/rounds/test_restoring.py`: `test_a_backups_lines_push_none_out_of_the_log`.

**Cost.** A cluster with a full log takes no lines from another cluster's backup.
