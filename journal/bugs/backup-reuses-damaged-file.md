# A backup succeeded with a file that could not be restored

**Found by:** a model-run test of the known bugs.

**How it showed:** One bit of the backup's copy of version 0 flipped. Three nightly backups and prunes exited with 0, and the restore was refused.

**Cause:** A run went by a file's size, and a prune did too. 0.7.0 had dropped 0.6.0's reading of old blobs to save time.

**Fix:** A run reads each blob that it reuses, after it has copied the new ones, which may expire. It reads only objects that no sweep has condemned, since a whole condemned twin proves nothing. A prune reads the blobs of the snapshots that stay. It skips those that all the deleted ones need too, such as the base, since their damage cannot change its choice.

**Test:** `test_a_damaged_blob_is_copied_again` and `test_a_prune_relies_on_no_snapshot_whose_damage_nobody_has_noticed` in `tests/ops/test_backup_faults.py`. Neither the first nor `test_all_else_is_saved_if_an_upload_is_lost_during_the_run_or_in_both_places` needs a check beforehand, as in 0.6.0.

**Cost:** Each backup reads its whole snapshot, which from S3 is a download. A store's own checksum would avoid that, but a folder has none.
