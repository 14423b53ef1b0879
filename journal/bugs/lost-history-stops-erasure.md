# A lost file of a model's history stops every erasure

**Found by:** a model-run test of suspected bugs.

**How it showed:** After 200 rounds, all copies of a file of the history were damaged. Rounds went on, but `site erase` exited with 4, and the site stayed.

**Cause:** `erase_site` begins by reading the history, and `stand_ins` serves only the log.

**Fix:** None. The bug is open, and no fix has been tried.

**Test:** An expected failure in `tests/recovery/test_leftovers.py`. Its node moves the history to a file after three rounds, and the file is removed.
