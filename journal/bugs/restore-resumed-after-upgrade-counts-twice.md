# A restore that was resumed after an upgrade counted uploads twice

**Found by.** A model-run test of backup and restore.

**How it showed.** A restore on 0.3.0 was cut among the round's receipts, and run again on upgraded nodes. Version 1
counted 75 to 80 uploads of 60 sites, and was 35% off the mean.

**Cause.** An entry had gained fields, so its bytes differed and it was written again, and the view appended a second
receipt. Behind that, an unfinished restore was known by its backup's revision alone, which two different backups can
share.

**Fix.** The view keeps a round's receipts by site. An unfinished restore is known by a digest of all its facts as this
release encodes them, so one by another release or of another backup is started over. Comparing decoded facts was the
other option. It would have left the second backup mixed with the first one's sites.

**Test.** `tests/rounds/test_restoring.py`: `test_a_restore_starts_over_unless_the_cut_one_wrote_the_same_facts`.

**Cost.** A restore that is cut, and repeated after an upgrade, sends its blobs again.
