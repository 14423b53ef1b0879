# A restore revived tokens that were ended after the backup

**Found by.** The manual admitted it, and a model's reading of this journal listed it as a bug.

**How it showed.** A site was revoked or its token replaced. The model was deleted and restored from an earlier backup,
and the old token worked.

**Cause.** The deletion took all record of the tokens with it, and the restore wrote the backup's.

**Fix.** Ending a token marks its hash under `token/MODELID/`, which outlives the model (`rounds/identity/tokens.py`). A restore
brings a site back revoked if its saved token is marked, and names it. Before a deletion, the endings that came in a
backup are marked too. Earlier releases kept no hashes of ended tokens, so for their backups a site that is revoked, or
whose token the log shows to have changed, keeps only the token that it had at the first deletion. The log alone would
not do, since it is trimmed and knows models only by name.

**A wrong first try.** To bound the ledger, it noted only each site's last token, and ended any other. The independent
check failed on it: that restores ever newer backups on one cluster, and each newer token was taken for an older one. A
last token says nothing of order.

**What stays open.** On empty disks no fix is possible. Take two histories that are the same up to the backup, and in
one of which a token is then revoked. After the loss of every disk, the restore has the same input in both. It must
admit the token in the first, since a restore keeps tokens, and so it admits it in the second. Only a record outside
both the cluster and the backup can tell them apart. To restore every site as revoked would be safe, but all of them would need new tokens after each disaster.
`restore` warns of it. The warning first made an exception for tokens ended "on this cluster", which an operator who had rebuilt it from the same `cluster/` folder could take to
cover that case. It now names empty disks.

**Test.** `tests/rounds/test_restoring.py`: `test_a_token_that_this_cluster_has_ended_stays_dead_through_any_restore`
and the two after it, and `test_confirming_a_restore_on_empty_disks_revives_no_token_that_was_revoked_after_it` in `tests/ops/test_takeover.py`, which is expected to fail.
`tests/ops/test_backup_faults.py`: `test_a_revoked_token_stays_dead_when_its_model_is_restored_in_place`.

**Cost.** About 70 bytes of ledger, for ever, for each token that was ended. A site whose token was replaced after the
backup needs another rotation. So may one whose token is newer than any that the cluster has seen, if an earlier release
made the backup.
