# Leads on tokens, the log, erasure, backups and scores

Model-run tests of 0.7.0 left these leads, and the journal did not show them tried. Each ran on a real cluster, unless the table says otherwise.

| Lead | Outcome |
|---|---|
| A link to S3 that keeps cutting one object | [A bug](bugs/cutting-link-taken-for-damage.md), which could cost a snapshot its blobs |
| nginx serves a withdrawn merge under `?model=ID` | [A bug](bugs/cache-keeps-a-held-merge.md) |
| `best` lags the scores | [A bug](bugs/best-lags-the-scores.md) |
| After a restore, `erase` cannot name later snapshots | [A bug](bugs/erasure-misses-snapshots-after-a-restore.md) |
| `log --follow --after N` on a shorter log | [A bug](bugs/follower-past-the-end.md) |
| An erasure leaves the receipts' ETag | It changes, and the answer is `no-store` |
| An ended model doubles its draw | It stayed at 4 of 11 through five deadlines |
| A fetched merge that a rollback ends is forgotten | The absent site was flagged and told, two rollbacks later |
| A discard loses to `close_at` in a rush | With 150 threads pushing, it landed in 0.24 s, in one run. One client process makes no great rush |
| A wrong score, or a pin that is scored again, loses the best version | On the rules alone: not if it is corrected within the round. If it stands while its version grows too old to be kept, the true best goes, since all scores then said so |
| A site that is excluded twice counts twice towards 50,000 | Only read. It does take two places in the round's fact, and the refusal gives the way out |

Ten of the dashboard's eleven faults have their `bugs/dashboard-*.md`, and the other is [here](bugs/report-calls-sites-worse.md). We ran `tests/ops/test_dashboard_telling.py`, and nothing new in a browser.

## Claims of the manual

| Claim | Seen |
|---|---|
| A damaged file stays until it is replaced, or three others have been read | On five nodes, two copies of every blob were damaged. Each one that we saw go was replaced in place, or went with three whole copies on other disks. With all three copies damaged, all stayed for 15 s, and counted again once the damage was undone |
| `not_private` before anything is sent | The site sent only GET requests |
| A 503 closes its connection | With the ledger paused, it closed at once |
| `max_update` is 1 by default | A far larger update was refused, with both norms named. The bound itself was not probed |

## What cannot be mended

Nothing was built for these two, since each has a pair of runs with the same inputs that need different answers.

**Tokens after a long outage.** Two clinics renew on day 0, with a lifetime of 30 days. One closes that evening, and its disk is stolen. The cluster is down from day 1 to day 40.
On day 41 both send a token with the renewal of day 0, and the ledger has the same facts on both. Promise 7 wants the first let in, and the lifetime wants the second refused.
Not counting the outage lets both in, for however long it lasted. So both are refused, and the admin decides.

**A copied backup that takes turns with its original.** Copy a backup, add a snapshot to the original, and put the copy at that path. Those are the very steps by which a storage is put back, and `tests/ops/test_encrypted.py` demands the alarm for them.
The file system's id would tell two disks apart. But an old image on a replacement disk has a new id too, and that is the likeliest way to lose snapshots. The alarm comes once, and says what is true: this storage lacks that snapshot. Disks that each begin empty raise none.
