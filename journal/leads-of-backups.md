Superseded in part by [one lasting record for each site](site-identity.md), which mends the lead on `epsilon` and the limit of 32 settings.

# Leads about backups and restores

Two model-run tests left these as suspicions.

| Lead | Outcome |
|---|---|
| A restore drops a later cap, hold or epsilon | [A bug](bugs/restore-drops-later-safeguards.md) |
| A prune drops the only copy of a log | [A bug](bugs/prune-drops-the-only-log.md) |
| A snapshot with a gap has an erased site again | [A bug](bugs/gap-keeps-an-erased-site.md). The name stays. |
| A restore of that snapshot merges the erased upload | Run: the upload is set aside. |
| A snapshot keeps no marks of a model that it lacks | [A bug](bugs/snapshot-lacks-marks-of-absent-models.md) |
| A backup fails on `sealed` or `erased` | [A bug](bugs/seal-during-a-backup-fails-it.md) |
| Clocks order the last snapshot and a node's runs | [Two bugs](bugs/clocks-order-snapshots-and-runs.md) |
| `wait` calls a lost upload's version published | [A bug](bugs/wait-is-silent-on-a-given-up-model.md): the version was another model's, but the upload went unnamed. |
| A restore without a volume hides a gap in `site history` | [A bug](bugs/restored-history-hides-its-gap.md) |
| `ranking.best` names a version that a snapshot lacks | Only read. The fact can, but `Model.best` gives only a kept version, and the next ranking is made from kept ones. |
| `site erase` does not name another model at which a restore has brought that site back | Only read. It goes by the log, which no longer has the name. That restore names the site, and asks for the erasure to be repeated. |
| A recovery ends a token for a namesake's revocation at another model | [A bug](bugs/recovery-ends-a-namesakes-token.md) |
| Sites stay with a node that is cut off, and miss 2 s rounds | Run once each way on three nodes with etcd, for 75 s. Of three sites at a node that lost its peers, two missed one round, and the one that had only that URL missed five. When it lost the ledger too, one missed one. All then counted in every round. |
| A later `epsilon` takes a site over the limit of 32 settings | True, and an expected failure in `tests/rounds/test_safeguards.py`. By reading, that site is stopped until the admin removes a setting. No fix was tried, since any would drop one of its settings unasked. |
