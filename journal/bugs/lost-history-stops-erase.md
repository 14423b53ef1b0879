# A lost file of history barred every erasure

**Found by:** a model-run test of the known issues.

**How it showed:** With all copies of that file damaged, `site erase` exited with 4.

**Cause:** The erasure begins with the history, which needed every volume.

**Fix:** The history passes over a volume that no node holds, and names the gap. The erasure passes over a lost volume of scores too. If a copy of that becomes readable again, it still has the scores, under the number of the site.

**Test:** `tests/store/test_lost_history.py`.

**Cost:** None.
