# A folder that was `behind` never told a restored cluster of its withdrawal

**Found by:** model-run tests of identity and of restores.

**How it showed:** A site withdrew after the last snapshot and pulled a later version. After a restore on empty disks its calls ended as `behind`, and the withdrawn upload was published.

**Cause:** The folder compared versions before it looked at its note.

**Fix:** The notes are exchanged first, at every call.

**Test:** `test_the_folder_tells_a_cluster_that_has_no_record_of_it` in `tests/recovery/test_withdrawal.py`.
