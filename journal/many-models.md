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
