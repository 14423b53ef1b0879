Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# A backup was refused for a cap or a pin that only its folder lacked

**Found by:** a model-run random test of backups, restores and accepted ledgers.

**How it showed:** A site was capped, and an older backup restored. A folder was brought up to date, and then a backup with the cap restored. That folder was said to hold "another cap".
It was the same for a pin, and for a field of the policy.

**Cause:** Only a line that the folder's log lacked could explain a difference. A restore leaves the log in place, so the folder had the line without the change.

**Fix:** The last line about the setting counts, whichever log has it. A pin that the folder lacks needs no line, unless the last one unpins it. A pin that only the folder has still needs a new line, since the folder
may have that version's last copy.

A token went the same way: a restore from before a rotation shut the site out, and a later restore brought the new token back. That passes if the folder's last line about the site is a rotation, and the ledger is the folder's
own and has all its lines. Another ledger admits tokens that have ended, so there the refusal stays, and `site rotate` clears it.

**Test:** `test_a_backup_that_has_gone_back_on_a_change_is_replaced_once_the_change_is_restored` and the one after it in `tests/rounds/test_restoring.py`,
and there `test_a_backup_whose_site_a_restore_had_shut_out_goes_on_once_this_cluster_has_its_newest_token`.

**Cost:** None.
