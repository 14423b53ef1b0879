# A backup let its reader renew an expired token

**Found by:** a model's review of expiring tokens.

**How it showed:** With the key in a snapshot, a made-up renewal revived an expired token on the running cluster.

**Cause:** One key sealed renewals, and a restore needs it to honour those that sites hold.

**Fix:** Half of a seal is now by a key that stays in the ledger. A renewal with only the model's half ends at most one lifetime after that key was made, or after the last restore. The seal is as long as before, so sites need no upgrade.

| Option | Verdict |
|---|---|
| Leave the key out of snapshots, and keep each token's last known end | Every restore would revive the bare token, and an old snapshot would shut all sites out |
| Note each renewal in the ledger, and take no later one | A write for each renewal, and an old copy of a running site's token could still be renewed |
| Two halves | Taken. Each has 64 bits, and a guess takes a request |

**Test:** `test_a_backup_lets_nobody_renew_an_expired_token` and the three tests after it, in `tests/ops/test_expiry.py`.

**Cost:** One more HMAC for each request with a renewal, and one fact. Restoring a model with a lifetime needs the nodes' time.

**Still open:** For the cluster's longest lifetime after a restore, a recovery that loses something, or the upgrade, the forgery works. A restored cluster knows only the backup, and the lost one may have given the site that very renewal. To refuse it would shut out every site that has renewed since the snapshot.
