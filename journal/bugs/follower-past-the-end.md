# A collector skipped lines of a log that had become shorter

**Found by:** a model's reading of the operator's tools, and then a test.

**How it showed:** `log --follow --after N` on a log of fewer lines waited in silence, and never printed those up to N.

**Cause:** Only a follower that had already read a line checked that the log was still the same.

**Fix:** It fails as `broken_log` if there is no line N. A number cannot show a log that has grown past N again; `--head` does.

**Test:** `test_so_is_one_that_begins_past_the_end` in `tests/ops/test_log.py`.
