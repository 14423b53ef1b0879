# A status ranks from scores in memory, and says when it doubts the best

## The problem

Each new score made the next `status` read, decode and compare the scores of every kept version. With 600,000 values that took seconds, and [under a crowd](bugs/ranking-outlasts-the-dashboard.md) the status named no best.
We had rejected a cache as a second copy that must follow erasures and restores. That was wrong: a volume never changes under its hash, and an erasure or a restore changes which volumes and names there are.

## Options

| Option | Verdict |
|---|---|
| Keep each version's sheet, until a volume that covers it changes | One late score makes the last volume cover every version, and each rewrite of it would empty the cache |
| Keep each volume's sheets, and join them by version | Chosen. Comparisons of sheets that have not changed are kept too |
| Keep them on every node, all the time | About 150 bytes a value for good. Only a node that is asked keeps them, for five minutes |
| Fit a level for each version and an offset for each site, in place of comparing pairs | In a simulation it chose better once sites repeat, and worse where sites gain unevenly. It would change users' best versions, so the ranking stays |

A node also rested for up to a second between passes, by the number of values. It now rests three times as long as the pass took, and still a second at most.

`code/status_at_scale.py` gives 7,500 sites a score of each of 80 versions, and then times `status` after each of 13 further scores. These are single runs on a busy machine, with one node.

| | First call | Median of the rest | Slowest of the rest | The node's memory |
|---|---|---|---|---|
| 54fc1d94 | 1.32 s | 1.65 s | 1.87 s | 381 MiB |
| With the cache | 1.21 s | 0.03 s | 0.04 s | 329 MiB |

The first call still reads everything, and so does the first after a site is enrolled or erased. We did not measure the three changes apart.

## The two notices

No rule can bring back a version that has expired, or [tell a hard site from a bad version](best-under-a-sample.md). But a status can say when either matters.
It names an expired version that beats the best on enough common sites, and an older rival that shares no site with the best. Newer rivals already had a notice.
The scores of a model's whole life have no bound, so only the last 250,000 values' worth of expired versions are compared. If they cannot be read within a second, the status says so and still names the best.
The notices are worked out for each answer, and are never stored.
