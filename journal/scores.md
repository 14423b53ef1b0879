# Scores: judging a model where its data is

## The problem

In a trial with five sites, two did worse with the merged model than alone, and nothing in the product could have shown it. A metric
travelled only inside an upload. So the last version had no score, a held one could have none, figures by site went with their version,
and a site's own `eval_em` stood in the row of the version after the one that it measured.

Scale limits the answer. 6,229 sites that score each of 72 versions a day make 80 million scores in half a year. Every node holds the
whole ledger, and hears of each write.

## Where a score is kept

Only the last of these was built. The others' figures are computed.

| Option | Why not |
|---|---|
| A key for each site and version | 6,229 events a version on every node, and about 90 MB a day in each node's memory |
| A key for each site, with its last few scores | The same events, and no history |
| Inside the version's own blob | A score comes after the publish, and must outlive the version |
| A blob for each batch | Two synced files and three ledger events a batch, and a second compaction beside that of the [books](books.md) |
| **A row of a book for each node's batch** | Chosen |

A node gathers scores for 2 s if the model has 100 sites or more, and answers once the ledger has the row. The write looks for no earlier
score, so writers never meet. A reader keeps the latest value for each site, manifest and metric. That is how a score counts once.

"Latest" goes by the time that the site states, capped by the node's clock. The ledger's revision was the first idea. It fails twice:
revisions begin anew at a restore, and an attempt left at a frozen node would land last and undo a later score. The unit is the metric and
not the whole score, since `train` and `evaluate --follow` at one site give different metrics for one version.

## What it costs

Three nodes and etcd on one machine, which was overloaded, so only CPU time and counts mean much. One run each.
`python journal/code/score_cost.py 10` sends two metrics from each of 6,229 sites, for ten versions, with `--best` set.

| For one version, on all nodes together | |
|---|---|
| CPU, with a new connection and the look at `/latest` | 8.7 to 12.4 s, or 1.4 to 2.0 ms a score |
| Ledger writes, with heartbeats | 126 to 436 |
| The ledger's size after each version | 2.0 to 2.5 MB, with no trend |
| A report on nine versions; all 62,290 rows | 0.3 and 0.7 CPU s |

A node's memory rose from 169 to 246 MiB over those ten versions, and from 160 to 247 over 18 in a second run. The ranking reads all nine kept
versions, which may explain it. We did not run long enough to see it level off. The ledger still gains two small keys for each MiB of scores.

`exactmerge bench --matrices 4 --width 128 --upload-tolerance 0.1 --ledger etcd --rounds 1 --pulls 0 --code-ahead --sites 5000 --absent 1229 --nodes 3`
took 12.7 CPU s a node, and 15.5 with `--scores`. That round is all overhead, and its turnaround rose from 14.8 to 18.4 s. The same 2.8 s
a node would be 2% of a national round's floor on three nodes if all of it were in the way, and 0.06% on 96.

Two things keep it out of the way. A score is sent beside the training or the upload. And `train` sends it as soon as it is measured,
which is after its download and long before the rush. At first `train` filed with the push, as a Learner does. In a run with SmolLM2-135M
the plateau was then found just as both sites pushed, and a whole round's training was refused.

## Private sites

A held-out loss has no noise, so a private site never sent one. A Learner finds out that a round is private only while it is trained,
from Opacus's marks or from the push's `epsilon`. So it measures at the start of the round and files at the push.

`Site.report` asks the cluster first whether the site counts as private. Relying on an earlier answer would save one of its two requests.
We kept it, since a refusal by the node comes after the figure has left.

## Held versions

Two merges of one round differ by the uploads that were left out. So the first fetch of a held version is written to the ledger before
any byte leaves, even of the manifest, and that write and an exclusion guard against each other. One fact for the round is enough. A fact
for each site would have had thousands of writers contend for one key. A request names a manifest, so it does not open the next merge.
A backup counts a held version that was asked for as fetched, since the fetch may follow the backup.

## The best version

| Rule | Fault |
|---|---|
| The best mean so far | The first site to report decides, and a version wins when the site with the hardest records is away |
| Judge each version once, at the next publish | The last version is never judged, and a slow evaluator never counts |
| Require a majority of those that scored the best | If five sites score the original once and two go on scoring, nothing can ever beat it |
| **Rank all kept versions afresh, on the sites that two have in common** | Chosen |

These were weighed on paper. A version takes part if more than half of the median number of sites scored it. Late scores can hand the
lead back, so the best of the older versions is kept beside the overall best. That costs the room of one version at most.

If a fleet more than doubles, an old best has too few scores and is passed over, though it is kept. Ask the new sites to score it.

## The end

The end is a field of the policy, which every acceptance is guarded by already. An accepted upload must count, so a programme has ended
only while its open round has none. Sites see a round that is not open, and a push is refused as `round_closed`. So all that a site
does about a missed close serves for the end too.

## After the upload

On [separate machines](national-slice.md), scores that went beside the uploads made them take 108 s, against 89 to 92. A Learner now files its score once the upload is answered,
on the connection that it has already. The gain has not been measured, so the goal of 2% is not shown to be met.
