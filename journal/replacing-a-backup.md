# When a backup may replace the last one

This design served up to 0.6.0. [Snapshots](backup-snapshots.md) have replaced it.

A run must be refused if the cluster lacks something that the folder has. While history runs straight that is easy: the
folder's last log line is in the cluster's log. A restore in place breaks it, because the log survives and the model goes
back. These options were weighed by reading; only the last was built.

| Option | Why not |
|---|---|
| Refuse after any restore, unless it was of this very folder | A weekly folder could never follow a restore from the newer nightly one |
| Compare the backups' times | They come from different nodes' clocks |
| Compare their revisions | Those of two ledgers, or of one that was put back, have no order |
| Name each backup's last log line, and trace the lineage | Earlier releases' backups have no such name, nor has a deleted model that a folder carries along |
| Compare the states, and let the log explain each difference | Chosen. It works for earlier releases' backups too |

A pin, a field of the policy, a cap or a token may differ only if the log's last line about it sets it to its present value. For a pin
that is gone, and as a rule for a token, that line must be newer than the folder. Any line about the item would not do: a cap of 500 that became 600, and then went back to none with the restore, has one. So
an admin can also clear a refusal by making the change again.

The round that was under way is compared with the present round, or with its version's receipts. So a site that pushes
the same bytes again after a restore clears the refusal too.

Once that version has expired nothing is left to compare, and that is the usual case: 8 versions are four hours of
half-hour rounds. Refusing there would stop every nightly job after an ordinary restore. So the restore's log line states
the round's counts of uploads and of exclusions, which only grow, and a digest of them. The restore that the round was
published after must be of the very same state, or of a later one in the same life of the model. That lets a wrong restore be
followed by the right one.

The log misses disks that are all put back within the round, and cannot follow a round through two restores. It is now only the fallback.

| Evidence for an expired round | Why not |
|---|---|
| A digest of each upload, kept for each round | 8 kB a round at 2,000 sites, for as long as a folder may rest |
| One digest of the round's uploads | The folder has only the first so many |
| The sites' `recent` adapters | They cover a few rounds, and a nightly folder is 72 behind |
| A start whose revision is below the folder's | Revisions are given anew after a copy, so a small loss is soon caught up with |
| A mark that each backup writes to the ledger | A backup would need room in the ledger, and a restore does not carry it |
| How far the model came between each two starts or restores | Chosen. It grows only with the restarts, and travels with the model |

Versions were first judged by the log's restores too: any to a lower number had made the folder's anew. That missed a restore to
a higher number of another history. They are now judged by the model's own `forks`. A digest of every version would also show a cluster whose disks
were all put back, at any age, but the ledger would grow with the rounds. `eras` shows that too, and grows only with the restarts.
Where both have the same era and forks, the log is not asked.

The first version of this knew of a restore only from the log, and so was blind once 10,000 later actions had pushed that
line out. A saved model now names its cluster and its count of deletions. If those have changed and the log does not say
why, the model is taken to have gone back to the start, and whatever cannot be compared is refused.
