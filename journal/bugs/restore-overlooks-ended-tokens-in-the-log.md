Superseded by [one lasting record for each site](../site-identity.md). A restore now seeks ended tokens in the log only for a snapshot from before 0.8.0.

# A restore overlooked ended tokens that a later log showed

**Found by:** a model's reading of [the first fix](revoked-token-returns-on-a-new-cluster.md).

**How it showed:** On a rebuilt cluster, a token came back with a deleted model in two more cases. It had been rotated at the old model. Or it had been revoked there, and the snapshot had lost a part of its log.

**Cause:** Only revocations were read. And a line counted as later only if a whole log lacked it.

**Fix:** Rotations count too. If the snapshot's log has gaps, a line is later if its hash follows the snapshot's last one.

**Test:** `test_a_revocation_at_the_old_model_reaches_a_deleted_one_on_a_rebuilt_cluster` in `tests/ops/test_going_back.py`, and `test_a_snapshot_that_has_lost_a_part_of_its_log_still_heeds_a_later_revocation` in `tests/ops/test_backup_faults.py`.

**Cost:** A restore holds the later logs in memory.
