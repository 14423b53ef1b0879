# Hundreds of models on one cluster

## The problem

10,000 uploads with scores took five to ten times as long over 200 models as for one, and `status` took over 10 s. The goals were 1.5 times, and 0.5 s.

## What cost the square

| Cause | Its share of a node's samples | Now |
|---|---|---|
| Each idle job asks whether the node has room, which counted every job's backlog | 26% | The count serves for a millisecond for each job. It is 2% |
| A report on one model, and each turn of a ranker, copied all models' tables | 8%, and nearly all of `status` | Work that needs no view copies its model alone. `status` takes one copy for all models |
| A token was looked for in every model, in case one had taken its site over | 4% | The view lists the models that have taken any |
| Each new blob was offered to every model's totals | 14%, while third copies were made | It goes to its own |
| A model's blobs and rows were found by walking those of all | Not measured apart | The view also keeps them by model and by book |
| A model of under 100 sites wrote each score by itself, and its ranker looked four times a second | Not measured apart | Scores gather once a node has eight writes of them under way. An idle ranker waits for a change |

## Measurements

Three nodes, etcd and the sites shared four cores of a busy machine. Each site sent four tiny matrices and a score. These are single runs, and the counts are steadier than the times. Every checked merge was within 4e-8.

| | One model, before | After | 200 models, before | After, two runs |
|---|---|---|---|---|
| Until the last receipt, s | 26 | 29 | 265 | 65, 87 |
| The nodes' CPU for an upload, ms | 6.0 | 6.3 | 88 | 20, 23 |
| The ledger's proposals for an upload | 0.10 | 0.09 | 0.85 | 0.40, 0.45 |
| `status` before the round; just after it, s | 0.05; 0.16 | 0.04; 0.09 | 10.6; 18.7 | 0.35; 0.50 and 0.37; 0.45 |

A third pair ran while the machine had three times as much work as cores. It took 44 s for one model and 108 s for 200, and `status` took 0.57 s before that round and 1.06 s after it.

## What stands in the way

200 models still take two to three times as long as one, so that goal is missed. The profile is now flat, and its largest walk over the models is `disk_room.reserve`, with 6%.
We left that exact, since a stale answer could let uploads take the room of a version.

The proposals show the rest. A batch of uploads, of third copies or of a merger's reads holds one round of one model, and with 50 sites for three nodes it stays small. Each pays its own trip to a thread, sync, request and write.
A batch across models needs a request that names several rounds, and a reserve for each. 200 models also really have 200 times the results, manifests and publishes.

We first measured with scores that named no `turn`. Each of those decoded all the version's scores and copied the model's tables, and 10,000 of them had not ended after three minutes. The client always names one.
Such a score now decodes only the rows whose bytes may have its site. On one busy node with 400 callers, 3,000 take 3.0 s of CPU where they took 9.3, and 10,000 take 16 s.
Each still reads the version's rows, so a small square remains: a score costs 1.0 ms among 3,000 and 1.6 ms among 10,000. An index of sites by volume would remove it.

## A second pass, in 0.10.1

The floor is one model's round, about 5 ms of the nodes' CPU for an upload, and then 200 closes, merges and publishes where there was one.
Most of those now fall before the last receipt, since early models fill first. In one model's round all of that comes after it.

| Cause | Change | Its gain by itself |
|---|---|---|
| A batch held one model's uploads, 1.6 on average | Batches mix models. The request always named each blob, so its form is the same | 6,205 requests for copies became 560 to 680. One model takes 490 |
| Every job read a wave each 2 s, and looked for more 16 times a second | The wait grows once more than ten models are busy, and a job with nothing new waits for a change | 4,410 reads became 1,150 to 1,390 |
| A close that lost its race failed the accepts in its transaction | A write whose guard the view already shows to be broken stays out of the group | On one node, 239 failed accepts and 404 failed scores became 94 and 116. Those are single runs |
| Any model's change made every model look for lost inputs again | Only that model does | It was 3 to 4% of a node's samples |
| A small round's trainings were deleted in 16 pieces, and each transaction walked all keys | In one piece | It was 4% |
| The backlog sampled 64 uploads of each job | The jobs share 64, with at least 8 each | It was 4%, and 8% once waves were longer |

The reserve was the reason not to mix models. It differs only by an idle model's next version, so the upload that needs most goes first and stands for all.
While any disk is short of room, models are batched apart again, so that a large one that is refused keeps no other out. A batch's bytes between zones are shared evenly among its uploads.

Three nodes, etcd and three processes of sites ran on a busy machine of 32 cores, in turns. The new code also has that day's other changes. Every checked merge was within 4e-8.

| | 200 models, 0.10.0 | 200 models, now | One model, now |
|---|---|---|---|
| Until the last receipt, s | 61, 48, 41 | 25, 39, 27 | 11, 20, 16 |
| The nodes' CPU until then, s | 179, 164, 158 | 82, 134, 99 | 34, 60, 53 |
| `status` at the last receipt, with merges under way, s | 1.36, 0.97, 0.68 | 0.47, 1.56, 0.35 | 0.03, 0.05, 0.09 |
| `status` after the round, s | 0.16, 0.17, 0.10 | 0.13, 0.38, 0.17 | 0.03 to 0.05 |

So 200 models take 1.7 to 2.3 times as long as one, where they took 2.4 to 5.5 times, and the goal of 1.5 is still missed. `status` meets its goal except while a node's loop is full.
Runs under the profiler, with only some of the changes, took 62 and 78 s. A slow round feeds on itself: waiting sites then probe `/live` up to 22,000 times.

The largest part that is left is each model's scheduler, which looks at the other mergers twice a second, with 7%. One look for all of a node's models would remove it. Scores, too, are still written for each model apart.
