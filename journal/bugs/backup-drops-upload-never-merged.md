# A backup deleted an upload that no version had

**Found by.** A model-run test of backup and restore.

**How it showed.** A cluster was restored from an earlier backup of the same version, and its round closed by the
deadline. The scheduled backup then deleted the last copy of an acknowledged upload. Before the deadline the same run
was refused.

**Cause.** Uploads were compared only while the round was the same. A later version was taken to have merged them.

**Fix.** The folder's uploads are looked up in the receipts of their round. If that version has expired, the restore's
line in the log decides: it now says how many uploads the restored round had. See [replacing a
backup](../replacing-a-backup.md).

**Test.** `tests/rounds/test_restoring.py`: `test_an_upload_leaves_a_backup_only_if_its_round_went_on_with_it`.
`tests/ops/test_backup_faults.py`: `test_an_upload_that_no_version_has_is_not_deleted_once_its_round_is_over`.

**Cost.** One more read for each model. After a restore by 0.5.0 or an accepted ledger, whose lines give no count, a
folder with uploads to that very round is refused once the round's version has expired.
