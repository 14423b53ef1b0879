# A restore took settings from an abandoned history

- **Found by** a model-run test of backups.
- **How it showed.** An admin went back to a backup, and lifted the hold and cap that the restore had kept. Each later restore brought them back.
- **Cause.** [Keeping later safeguards](restore-drops-later-safeguards.md) asked the newest snapshot of every history, and a prune never drops an abandoned one.
- **Fix.** Only a history that has seen the snapshot counts. The seal still comes from any, as it did before.
- **Cost.** Nothing orders two rival histories, so a restore of one misses what was tightened in the other after they parted.
- **Test.** `test_going_back_to_a_backup_keeps_what_was_made_stricter_until_it_is_lifted` in `tests/recovery/test_safeguards.py`.
