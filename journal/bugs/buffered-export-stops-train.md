# A file that was written through a buffer still stopped `train`

**Found by:** a model-run test of the clients.

**How it showed:** With the default overlap, a growing text file had every training after the first thrown away. A JSON Lines file that ended within a record, or a text within a character, ended the command.

**Cause:** [The earlier fix](growing-file-never-uploads.md) took two equal reads for a file at rest, and a round that begins again reads twice in a moment. It also began only once the whole file had been read.

**Fix:** A file is at rest once it is the same after a training. If a later read fails, the ended lines serve, provided that they have the records that were known. So a file that was cut is still refused, and so is any bad first read.

**Test:** `test_a_file_that_is_written_through_a_buffer_is_followed_to_its_end` in `tests/train/test_source.py`.

**Cost:** A bad last line without a line break, which is added while `train` runs, gets a warning in each round and no refusal.
