# One slow `pull.tar` kept staged uploads, backups and new models waiting

**Found by:** a model's reading of the journal.

**How it showed:** While one site read an archive slowly, each piece of an upload at that node waited 20 s and got 503.

**Cause:** An archive holds its memory for the whole download, and took it from the share for large requests. A large one takes all of that.

**Fix:** Archives have a share of their own, as large as that one. Their claim also counts the grid's decoder for float32 starts.

**Test:** `test_a_slow_archive_keeps_no_upload_waiting` in `tests/ops/test_answers.py`.

**Cost:** The share comes out of the reads ahead of the merge. At 16 GiB those hold 4 matrices of 4096 x 4096 in place of 8, and a node of the
full size owns 3 or 4. Archives still wait for each other, and are then told to try again.
