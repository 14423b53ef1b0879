# A restore revived tokens that were ended after the backup

**Found by.** The manual admitted it, and a model's reading of this journal listed it as a bug.

**How it showed.** A site was revoked or its token replaced. The model was deleted and restored from an earlier backup,
and the old token worked.

**Cause.** The deletion took all record of the tokens with it, and the restore wrote the backup's.

**Fix.** Ending a token notes the site's last one under `token/MODELID/`, which outlives the model (`rounds/tokens.py`).
A restore brings a site back revoked if its saved token is not that one, and names it. Before a deletion, notes are
added for endings that have none: those by an earlier release, and those that came in a backup. Putting the last token
back in place of the saved one would be kinder, but the backup may come from another cluster that has ended that very
token. The log alone would not do, since it is trimmed and knows models only by name. On empty disks this stays open,
and no fix is possible. Take two histories that are the same up to the backup, and in one of which a token is then
revoked. After the loss of every disk, the restore has the same input in both. It must admit the token in the first,
since a restore keeps tokens, and so it admits it in the second. Only a record outside both the cluster and the backup
can tell them apart. `restore` warns of it.

**Test.** `tests/rounds/test_restoring.py`: `test_a_token_that_this_cluster_has_ended_stays_dead_through_any_restore`,
and `test_a_revoked_token_stays_dead_after_a_restore_on_empty_disks`, which is expected to fail.
`tests/ops/test_backup_faults.py`: `test_a_revoked_token_stays_dead_when_its_model_is_restored_in_place`.

**Cost.** About 120 bytes of ledger, for ever, for each site whose token was ever ended. A site whose token was replaced
after the backup needs another rotation.
