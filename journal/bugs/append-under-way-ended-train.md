# A half-appended line ended `train` and dropped its round

**Found by:** a model-run test of the sites' fixes.

**How it showed:** An export was appending to the file as the steps ended. `train` exited over JSON that was not valid, and deleted the
finished work. 0.7.0 uploaded it.

**Cause:** The [check for removed records](removed-record-uploaded.md) parsed any file that had changed.

**Fix:** A file that still begins with the bytes that were read has lost no record, and is not parsed. The hash is taken before the read
and the size after it, so a file that grew during the read never passes by that rule.

**Test:** `tests/train/test_source.py`.

**Cost:** A file that is missing, or was rewritten and cannot be parsed, still ends the run and drops the unsent work, since it may have
lost records. A half-written line is still refused when a round begins.
