# A backup was refused for a cap or a pin that only its folder lacked

**Found by:** a model-run random test of backups, restores and accepted ledgers.

**How it showed:** A site was capped, and an older backup restored. A folder was brought up to date, and then a backup with the cap restored. That folder was said to hold "another cap".
It was the same for a pin, and for a field of the policy.

**Cause:** Only a line that the folder's log lacked could explain a difference. A restore leaves the log in place, so the folder had the line without the change.

**Fix:** The last line about the setting counts, whichever log has it. A pin that the folder lacks needs no line, unless the last one unpins it. A pin that only the folder has still needs a new line, since the folder
may have that version's last copy.

The test's one refusal for a token stays. There the folder has the site shut out, and the cluster has it with a token that no new line gave it. Nothing in the folder shows that this token was never ended. `site rotate` clears that refusal.

**Test:** `test_a_backup_that_has_gone_back_on_a_change_is_replaced_once_the_change_is_restored` and the one after it in `tests/rounds/test_restoring.py`.

**Cost:** None.
