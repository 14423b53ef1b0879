# Resuming a read from S3 needed an ETag and a store that heeds Range

**Found by:** the control of an earlier model-run test of S3 stores, run on the change that resumes cut reads.

**How it showed:** `backup` ended with `KeyError: 'ETag'` on a store that sends none. One that ignores `Range` would have had its whole body added to the part already read.

**Cause:** The read assumed that it had got what it asked for.

**Fix:** It asks for a range only with a tag, and keeps its part only if the answer is a range.

**Test:** `test_a_read_that_cannot_be_resumed_begins_again` in `tests/ops/test_bucket.py`.
