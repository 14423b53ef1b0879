# Publishing before the dense work

## The problem

A pilot's round of 56 matrices took 11 to 12 s. By `perf`, about two thirds of the node's 33 CPU seconds went into work on every weight: the float64 product, the grid, the patch, the packed residual and their storage.
Each site then downloaded and decoded that patch. Tuning that path was estimated to reach 6.5 s at best, since a goal of 3 s leaves the node 10 ns a weight.

A round moves the residual by a quarter of a unit in the last place, or by 1.4 units after 1,000 steps. So sites need not wait for the dense work, if a few further factors stand in for the larger moves.
This note is about the cluster's side. The journal's other notes have the spill's arithmetic and the sites' side.

## The design

A *deferred* shard is published with its head and a spill, and its start borrows the grid of its parent's residual. The version's *fold* makes the residual afterwards.
[How it works](../docs/architecture.md#a-fold) has the rules. Each choice below had rivals. They were weighed on paper unless a figure says otherwise.

### A fold's document is a manifest

It could have been a new kind of document with routes of its own. As a second manifest of the same version, it needs none: a file's `id` already says which manifest describes it.
Exports, audits, the next merge and a region's cache then work on it unchanged. The danger is code that reads the published manifest, finds an empty residual, and exports wrong weights without an error.
So asking a deferred manifest for its residuals raises, in the client and on the node.

### A folded version is self-contained

A start needs a grid that its parent's blobs hold, for as long as the version is kept.

| Option | Cost |
|---|---|
| Keep the parent's blobs while the child is kept | A pinned version takes two residuals. Retention, backups, salvage and recovery must all learn of blobs that belong to no kept version |
| Store each grid as a blob of its own, owned by two versions | The same lessons, and a dense round's grid is still in its result's blob |
| Copy the grid into the result before the publish | Dense bytes on the clock again |
| **The fold copies the borrowed grid and patch into its own blob** | 0.15 bytes a weight, or 4% of a version, off the clock |

With the last, everything that was true of a version is true again once its fold has ended. Only the newest version is ever special, and only for a while.

### One barrier, and no pipeline

The next round's results could wait shard by shard for their own folds. They wait for the whole fold instead, so one fact, `Version.unfolded`, answers every question, and no two folds are ever under way.
The cores are busy either way, so rounds with no pause lose only the fold's last moments.

The folds could have stayed in the ledger, one fact for each shard of each kept version. That is about 6 MB for a national model, which every node would mirror and every snapshot hold.
They move into the exact manifest instead, as results move into the published one.

### Who folds

The shards' owners can change at a publish, since the nodes' weights do. So the version records who made each deferred result, and that node folds it from the sums that it still has.

Summing again always would have been simpler, and for 8 sites costs only a tenth of the fold. For 5,000 sites it would repeat three quarters of the round's work. So sums are kept, as a loan of the memory for sums.
A closed round's job may take that memory, and the fold then sums again. A job whose own model is folding may not, or it would hold the memory while it waits for the fold that needs it.

### Nothing is deferred under `hold`

The admin exports and scores a held version, which needs its exact weights, and no site is waiting by the second. A fold of a version that may still be withdrawn would also need rules for exclusions.
If the policy changes after results were deferred, they stop counting and are made again.

### What a publish now needs

Before, an upload could be lost once it had been summed. Now the uploads and the parent are all that fixes the version, so the publish waits until a quorum holds each.
If every copy of one is lost before the fold has ended, the fold is stuck. That takes the same two disks as the loss of a part of the newest version did.

### A spill from a dense sum does not always pay

The first version made a spill wherever it was shorter than the patch. With 120 sites, two matrices of 50 million weights, a move of 6e-5 and one node of 3 cores, that was a loss:

| | The node's CPU on the clock | Close to publish | A site's download |
|---|---|---|---|
| `54fc1d94` | 6.3 and 6.6 s | 2.0 and 2.1 s | 4.8 to 5.1 MB |
| A spill from the dense sum | 11.2 and 12.3 s | 4.3 and 4.6 s | 2.5 MB |

These are single runs on a busy machine. The SVD for the basis took 85 ns a weight, and the bytes that it saves take a link of 100 Mbit/s 4 ns. So the merger makes such a spill only from about 23 cores in the cluster, or 900 sites, whose downloads cost the nodes as much.
Sums that are still stacked factors have no such cost.

## Figures

Both commits ran the same load in turns, three times each, on a VM of 32 AMD EPYC cores that did nothing else. The node had 6 cores, and each of the 8 real sites 3.
The old code is `54fc1d94`, and the new is `197acc47`, which also has quicker heads and checks of uploads. So these figures do not show what the fold gains by itself.

    python -m benchmarks.goals pilot --rounds 3 --seed 1 --full-checks 0
    python -m benchmarks.goals no-pause --rounds 4 --seed 1 --full-checks 0

| | Old | New | Goal |
|---|---|---|---|
| **Ready p99 in round 3** | 13.8, 14.0, 14.5 s | **4.0, 4.6, 4.8 s** | 3 s, missed |
| Ready p99 in round 2 | 17.1, 18.8, 19.5 s | 3.8, 8.2, 10.1 s | |
| Round 3: uploads | 0.9 to 1.1 s | 0.6 to 0.7 s | |
| Close to publish | 8.6 to 9.3 s | 2.7 to 3.3 s | |
| Downloads and decoding | 4.1 to 4.3 s | 0.8 s | |
| The node's CPU on the clock; in all | 41 to 45 s | 10 to 11 s; 47 to 52 s | |
| A site's download on the clock; in all | 49.7 MB | 5.9 MB; 51.7 MB | |
| The fold has ended, from the end of training | | 13.3 to 14.3 s | |
| **With no pause, a round every** | 16.6, 16.8, 19.6 s | **16.5, 17.4, 17.5 s** | 1.15 times the old, met at 1.04 |

## Why the cores were idle

In those runs the node's cores were idle for half of the merge. We traced each claim, each call on a thread, each write and each record, from the close to the publish.
The node had 6 cores of a shared Xeon at a load of about 50, and the sites were synthetic (`--no-real --pulls 0 --code-ahead`). So the times are single runs on a busy machine.

No shard waited for memory, and no baseline was missing in round 2 or 3. A result's write and its record took about 30 ms each, and shards were always queued for the six threads.
But those threads took 26 to 32 s between them for 7.6 s of CPU, and each shard went to sleep 400 to 500 times. The cause is the interpreter's lock.
A shard holds it for only 8% of its time, and no line stands out, but it lets go of it in every short call and must then be woken again.

| 30 deferred results on six cores, with no node | Seconds |
|---|---|
| Six threads | 1.45 to 1.77 |
| Each held to a core | 1.56 and 1.72 |
| A switch interval of 0.2 ms | 1.64 |
| Twelve threads | 2.24 to 2.38 |
| **Six processes** | **1.04 to 1.24** |

So a whole matrix whose sites are still stacked now goes to a worker process. The node keeps its own sum unused, and the fold begins from that.
The copies are claimed from the memory for finishing. A node that has no room for one on each core, which here takes about 14 GB, uses threads as before.

| By itself, in rounds 2 and 3 | Threads | Workers |
|---|---|---|
| Close to publish | 5.9 and 5.0 s | **2.6 and 2.3 s** |
| Idle cores meanwhile, as a rule | 0.7 to 1.9 | 0.1 to 0.5 |
| The node's CPU on the clock; in all | 10 and 11 s; 52 s | 10 s; 51 s |

A busy machine is slow to wake a thread, so a quiet one will gain less.

**The places for results were a wrong guess,** on this disk. They matter on a slow one: with half a second added to each write, the merge took 4.5 s with 16 places and 3.4 s with 64.
The places also bound the copies that peers get at once, and we have not measured that side. So they stay.

**Round 2's slow uploads** took 2 to 5 s with no more CPU, on both commits. The likely cause is the benchmark's own sites, which share the node's disk and do not sync what they fetch.
With 4 matrices they left 1.1 GB of unwritten pages after their first pull, and 1.7 GB in round 2. For 56 that is 15 to 24 GB, which the kernel writes out while the node and the sites wait for their syncs.
Each real site now syncs its folder before a round. We measured the pages, and did not reproduce the stall.

## What stands in the way

The node's 10 CPU seconds need 1.7 s of its six cores, and the sites add 1.4 s before and after. So this work allows about 3.1 s, and the goal needs less work, not less waiting.

- A deferred result takes 115 ms in many small parts. The largest is the Gram matrices, at 22%. The copy to a worker adds 10 ms on the node's side.
- From the last receipt to the first sum takes 0.2 s, in which about two cores are busy. The jobs are then reading the uploads.
- A matrix that is cut still uses threads, since its head and its tiles share their Gram matrices. That is three of an 8B model's seven in each layer, with most of the weights.
- Round 1 has no fold to leave it baselines. If its uploads come seconds after the model is created, as in the benchmark, it waits for them.

By a sampling profile, a deferred result takes about 130 ms on a busy machine: 36% for the head, 27% for the check of promise 6, 24% for coding the head and 8% for the spill's basis.
In a fold, the product takes 39%, coding the grid and its patch 19%, and the next round's baseline 19%.

## Mistakes

- Sums that were only kept had the same claim to memory as a fold that must sum again. So one model's unpublished round could stop another's fold for good. A running fold now comes first.
- A node wrote up to 16 folds at once, or 880 MB, and the syncs of uploads and of a ledger on the same disk queue behind those. It now writes 128 MiB at a time. We have not measured that on a slow disk.
