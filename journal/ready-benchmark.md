# A benchmark that stops at ready

## The problem

The first target had square matrices of 4096, and its clock stopped when synthetic sites held the bytes. Its model kept no uploads.
That hid three costs that users pay: finishing a wide matrix on one core, a site's decoding, and the third copies of uploads.
The new target is a 27B model at 6,229 sites on 96 nodes. It can only be run in slices.

## How old and new are timed in turns

| Option | For | Against |
|---|---|---|
| Today's benchmark against an old cluster, by `--url` | One load generator | The client would have to speak old formats for good, and the old site's costs would be missing |
| A switch in the benchmark for each release | One checkout | Code that is kept only for old programs |
| **A commit that is 0.6.0 plus the benchmark** | Each side has its own client, site and cluster | A change to the workload must be picked onto it |

That commit is `e0455fe`. Its parent is `1e64b1e`. With etcd on the path and 60 GB of disk:

```sh
git worktree add ../old e0455fe
for side in ../old .; do (cd $side && python -m venv v && v/bin/pip install .); done
for turn in 1 2 3; do for side in ../old .; do
    (cd $side && v/bin/python -m benchmarks.goals national --late-uploads && v/bin/python -m benchmarks.goals pilot wide 70b)
done; done
```

`python -m benchmarks.goals` lists the other goals. `benchmarks/side_costs.py` has a small model behind a large one, a bystander and a third copy.

## The baseline of 0.6.0

A quiet VM of 32 AMD EPYC cores, with AVX2 and no VNNI. Every merge passed its probes, at 3e-7 or less. In no round with a figure was the load a limit.

| Goal | Ready p99 | Turnaround p99 | Floor | Uploads, merge, downloads, decoding | Nodes' CPU s |
|---|---|---|---|---|---|
| `national --late-uploads`, one run | **396.6 s** | 393.8 | 144.3 | 110.0, 210.4, 73.4, 2.8 | 3,483 |
| `national`, one run | Stopped after 10 minutes, in the uploads | | | | |
| `pilot --rounds 3`, round 2 | 51.0 | 47.5 | 1.7 | 0.8, **46.3**, 0.4, 3.4 | **220** |
| Its round 3 | 50.3 | 46.3 | 1.7 | 1.0, **44.7**, 0.6, 4.0 | **221** |
| `wide --full-checks 0`, one run | 100.3 | **97.0** | 7.3 | 18.8, 74.8, 3.3, 3.3 | 1,166 |
| `70b`, three runs side by side on 8 cores each | | 182.0 to 184.7 | 2.8 | The merge: **181.5, 183.4, 184.3** | 196 to 198 |

- `learner --node-cores 2`, on half of the machine: ready **6.2 s** after its last byte, with 7.6 CPU s on one thread. That is for two layers, and grows with them.
- `head` is refused: it needs a node of 23.3 GB.
- `small-model`, beside the runs of `70b`: 0.13 to **27.0 s** from close to publish, in 20 rounds.
- `bystander`: **1.07 ms** an upload. `third-copy --sites 1000`, beside it: **8.2 ms**, which is net of deleting the upload.
- Not run: `national-loss`, `70b-on-three`, `70b-loss`, `stand-in`, and the goals for many sites and nodes.

In the national round:

- The links set the floor: 83 s up and 61 s down. The computed floor was 74 + 67 s, with nodes that send 480 MB/s; loopback gave 2.4 GB/s a node.
  Uploads take 3.5 bits a value, and a version is 23.6 MB, or 730 MB for the whole model.
- The last upload was accepted at 110 s, the last sum ended at 265 s, and the last result came at 320 s. So on AVX2 the sums are the largest loss, at 155 s,
  and finishing adds 55 s. The products alone need 170 s at the float32 rate of the nodes' 12 cores.
- Each node kept 3.6, 3.2 and 1.2 of its 4 cores busy in the three phases, and the largest took 6.4 GB.
- A real site needed 7.4 to 8.7 CPU s, or 230 to 270 for the whole model. At 100 Mbit/s all but 2.8 s of its work overlapped the download.

## A slice that keeps all the sites is not the target

The plan was to keep all 5,000 sites and scale their links by the share of the layers, so that a node's bytes, arithmetic and seconds stay the same.
The wrong guess was that nothing else matters. With two layers a node has 1,667 slow uploads open at once, where the target has 52.
A node of 16 GiB has buffers for at most 455, and queues 256 more. Each upload, open or queued, also probes its node.

0.6.0 did not end the uploads of that round in 10 minutes. The machine had about 21,000 connections throughout, and the nodes logged that their peers had
stopped answering. That looks like the collapse at 20,000 sites on one node, but the run was not profiled, and the load's part in it is unknown.
With that collapse mended, at `a8a9d40`, the round ends: ready p99 was 438.8 s over a floor of 144.8, with 264.8 s of uploads, 100.7 s of merge and 71.2 s
of downloads. That is one run, in which the VM waited 328 CPU s for its host.

| Way to send a slice | Open uploads a node | Verdict |
|---|---|---|
| At a scaled rate | 32 times the target's | The default, since it is the plainest and its intake is smooth. Ten layers have 6 times |
| At the whole rate, at a random point of the site's time | The target's | Not built. Uploads would be accepted early, and give the sums a start that they do not have |
| At the whole rate, at the end of the site's time: `--late-uploads` | The target's on average, in bursts | Built. No last byte comes sooner than its link allows, so it does not flatter |

Either way, a node of this slice pays the fixed cost of 32 times its sites. With three matrices of 1024 x 1024 and late uploads, on a busy machine,
the uploads took 35 ms of CPU each, or 0.8 cores of each node, and the round 1.05 times its floor.

## Other choices

**Coding ahead.** Two layers' factors are 18.3 G values, or 73 GB, and coding them takes 16 ns a value, or 290 CPU s. Real sites do that side by side.
So they are coded before the clock starts, into 7 GB, and each site waits for its own coding time over its cores. That assumes that coding uses all of them.
The old presets still code on the clock, as their figures did.

**Charging the decoding.** Adding a real site's whole CPU time would count twice what overlaps the download. So a synthetic site is charged what real ones on
its kind of link needed after their last byte, and is never ready before the first of them.

**A quarter of a core.** A site of 8 cores has 0.26 in two layers. A control group needs root, so a helper process stops and continues the site every 40 ms.
This flatters a site that cannot use eight cores, and 0.6.0 uses one thread at these shapes. The goal `learner` therefore has whole cores and a whole link.

**Ageing.** A hundred real rounds would take hours. Residuals add like a random walk, so 20 sites play one round with ten times the noise.
`journal/code/ageing.py 1` compares the two, on one matrix of 2048 x 1024 with 60 sites:

| | Residual's RMS | Patch, bytes | Head's patch | Whole grid |
|---|---|---|---|---|
| Round 2 of a new model | 2.0e-5 | 30,579 | 76,354 | 63,153 |
| Round 101 | 1.16e-4 | 38,053 | 77,630 | 558,497 |
| Aged, first timed round | 1.07e-4 | 47,544 | 76,299 | 262,937 |
| Aged, second timed round | 1.08e-4 | 42,379 | 75,766 | 298,869 |

The aged patch is 11 to 25% too large, and the whole grid, which sites do not fetch, is half the size. The likely cause of both is that its cells have no history.
Nor has the model old versions to delete, or the real sites a dozen traces to apply again.

**The slowest links.** The 31 sites at 25 Mbit/s are outside the 99th percentile, but would keep each run going for 2.5 minutes more.
Once the others of their load process are done, their downloads go unpaced, and count with their links' time.

**Checks.** An entry-by-entry check of one national matrix is 1.8e13 float64 operations, so that preset has only the probes, of every matrix.

**Shapes.** A config does not say whether its layers are fused or gated. So transformers builds the model on the meta device, and the presets have their shapes written out.

## With shards and batches

The same kind of VM. Every merge with a figure passed its probes. Only `pilot` and `nodes-4` ran in turns.

| Goal | Commit | Result | Wanted |
|---|---|---|---|
| `pilot --rounds 2`, merge | `5f308e0` | 7.5, 8.0 and 6.1 s, against 44.5, 42.6 and 45.3 | 5 s |
| Its node's CPU | | 32, 32 and 30 s, against 213, 203 and 219 | An eighth |
| The same with its files in memory | `8372a12` | 5.6 s and 26 CPU s. So finishing is the limit, and the disk adds the rest | |
| `nodes-4` | `5f308e0` | 9.0, 8.9 and 10.4 ms, against 25.2, 30.6 and 27.8 | 5 ms |
| `national --late-uploads` | `a482035` | 193.5 s: uploads 84.0, merge 40.7, downloads 66.8, decoding 2.0. Nodes 1,761 CPU s | 161 s |
| `national` | `a5c8931` | 312.8 s: uploads 232.7, merge 8.6, downloads 65.5, decoding 6.0. Nodes 2,013 CPU s | 160 s |
| `wide --full-checks 0` | `a482035` | 29.8 s: uploads 15.9, merge 9.3, downloads 4.5. The load was a limit | 20 s |
| `70b --rounds 2` | `a482035` | 5.1 s | 8 s |
| `70b-on-three`; `70b-loss`; `head`; `learner` | `8372a12` | 3.4 s; 4.9 s; 3.6 s; 0.4 s after the last byte | Met |
| `nodes-24` | `8372a12` | 28.0 ms | 15 ms |
| `sites-50000` | `8372a12` | Stopped after 260 s, at 45,047 uploads | 100 s |

The last two ran while the VM waited 983 CPU s for its host. A first run of `national` waited 2,073, and was stopped in its downloads after 7 minutes.

What is left in the national slice:

- With late uploads it is the products. They need about 1,050 CPU s with AVX2, and the three nodes have 1,008 during the uploads.
- With all uploads open it is the intake. They take 233 s where the links need about 80, and the last 88 of them take 53 s. We have not traced why.

## Large matrices, in turns

`62e09ac` and `e0455fe` took three turns each on the same kind of VM, which waited 14 CPU s for its host in 0.6.0's first turn and at most 1.3 in the others. Every merge passed its probes, at 2e-7 or less.
0.6.0 needs three to seven minutes for each of these goals, so it ran a different one in each turn. The goals had 20 cores, and `small-model` the other 12. Only with 0.6.0 did those run at the same time.

| Seconds from close to publish | 0.6.0 | Now |
|---|---|---|
| `70b` | Not run again | 4.8, 4.5, 4.7 |
| `70b-on-three` | 65.4 | 3.6, 3.5, 8.1 |
| `70b-loss` | 116.3 | 8.2, 4.9, 9.7 |
| `head` | Refused | 3.6, 3.4, 3.4 |
| `small-model`, the slowest of 20 | 36.9, 24.6, 29.7 | 0.24, 0.28, 0.27 |
| `learner --node-cores 3` | 63.7 | 7.6, 6.1, 5.8 |
| Its site, from the last byte to ready | 3.4 | 0.4, 0.4, 0.4 |

- The single runs above had suggested that a lost node adds 1.5 s. Turn by turn it added 4.6, 1.4 and 1.6 s, and 6.2 from the best healthy run to the worst with a loss.
- The three slow runs on three nodes took no more CPU time than the quick ones, so they waited. The nodes share one disk, but we did not trace it.
- The learner's CPU time hardly fell: 4.7 s then, and 4.3 to 4.6 now. It gains by using its eight cores.
- The large model of `small-model` plays two rounds with 0.6.0, and twelve now.

## Crowds and `wide`, on a busy host

Three turns of `79fd3f6`, with `--full-checks 0`. `wide` had the whole VM. Then `sites-50000` on 16 cores, `sites-20000` on 8, and the rest on 8 ran side by side.
For lack of time, 0.6.0 ran only `sites-2000` between them, alone on its 8 cores. A run that was cut has no checked merge.

| Turnaround p99, unless said | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|
| CPU s that the VM waited for its host: with 0.6.0; now | 142; 2,297 | 2; 575 | 0; 2 |
| `sites-2000` with 0.6.0 | Cut, with 1,414 uploads at 43 s | 30.9 s | 21.8 s |
| `sites-2000` | 21.7 s, with the load a limit | 17.1 s | 10.0 s |
| `sites-20000` | Cut, with 17,081 uploads at 156 s | 157.9 s, of which the uploads took 114.2 | Cut, with 13,364 at 72 s |
| `sites-50000` | Cut in the downloads | 106.9 s, of which the uploads took 78.9 | Cut, with 40,736 at 62 s |
| `wide` | Cut after a warm-up of over 52 s | Cut in round 2, after a warm-up of 43.6 s | 26.7 s, with the load a limit |
| `bystander` | 0.56 ms | 0.33 ms | 0.27 ms |
| `third-copy --sites 1000` | 0.1 ms | -0.3 ms | 0.7 ms |

- We set the time limits for a quiet host, which was a mistake. The third turn's crowds had only what time was left.
- In turn 2, ten times the sites took 9.2 times as long. But in the quiet turn the large crowd's uploads came at 185 a second and the small one's at 308, which points to about 16 times.
- A third copy now costs less than this method can tell from noise.
- The real sites of `wide` were ready up to 6.1 s after their last byte, so its ready p99 was 33.3 s.

## The remaining goals, in turns

Three VMs of the same kind each ran three turns of `e0455fe` and a later commit. Only 0.6.0 had time limits, which count the whole command with its set-up.
Every run with a figure passed its checks, at 2e-7 or less, but for the one marked as failed. Figures are in the order of the turns.

| VM | Commit | Order and cores | CPU s waited for the host: 0.6.0; now |
|---|---|---|---|
| 1 | `798135e` | `nodes-24` on 32. Then `nodes-4` on 16, beside `bystander` and `third-copy` on 8 each. Then `wide` on 32 | 32, 21, 6; 4, 2, 11 |
| 2 | `547aafc` | `sites-2000` on 12. Then `sites-20000` on those, beside `sites-50000` on 20 | 176, 3, 22; 2, 4, 1 |
| 3 | `b3f2047` | `70b` on 8, and after 25 s `third-copy` on those and 2 more. Beside them `national` on 22, but not with 0.6.0 | 0, 0, 1; 15, 9, 2 |

| VM | Goal | 0.6.0 | Now |
|---|---|---|---|
| 1 | `wide --full-checks 0`, turnaround p99, s | 97.3, 102.1, 108.9 | 28.1, 25.5, 29.9 |
| | Its ready p99 | 104.2, 106.3, 113.5 | 29.1, 26.8, 37.1 |
| | Its uploads | 18.9, 20.6, 20.7 | 15.8, 14.7, 16.4 |
| | Its merge | 75.5, 78.6, 84.7 | 8.1, 7.0, 8.9 |
| | `nodes-4`, ms an upload | 24.6, 25.8, 24.3 | 5.5, 6.2, 5.8 |
| | `nodes-24`, ms an upload | 42.6, 37.3, 40.7 | 19.8, 22.2, 19.8 |
| | `bystander`, ms | 1.08, 1.15, 0.93 | 0.20, 0.23, 0.21 |
| | `third-copy --sites 1000`, ms | 13.8, 14.4, 12.7 | 1.8, 0.8, 2.7 |
| 2 | `sites-2000`, turnaround p99, s | 22.3, 21.4, 25.2 | 9.3, 9.9, 8.5 |
| | `sites-20000` | Over 190 s | 151.4, 169.3, 144.7 |
| | The ratio of those two | | 16.3, 17.1, 17.0 |
| | `sites-50000` | Over 190 s | 107.6 (failed), 116.7, 104.4 |
| 3 | `third-copy --sites 10000`, ms | Over 180 s | 0.7, 1.0, 0.4 |
| | `70b --rounds 1`, close to publish, s | 174.5, 173.7, 185.0 | 8.9, 5.2, 5.3 |
| | Its node's CPU s | 189, 185, 197 | 44, 24, 24 |
| | `national --late-uploads`, ready p99, s | Not run, for lack of time | 222.5, 201.4, 192.7 |
| | Its floor | | 145.6, 144.7, 141.5 |
| | Its uploads | | 89.0, 87.3, 86.2 |
| | Its merge | | 35.7, 30.6, 24.9 |
| | Its downloads | | 94.3, 81.6, 79.5 |

- **The failed run.** Three sites got no acknowledgement, and the report gave an empty reason for each. The manifest counted 49,997 sites.
  The check compares with the sum of all 50,000, and found it off by 1e-3. So that merge is not shown to be exact. [The cause](bugs/bench-refuses-its-own-uploads.md) was traced later.
- The limit of 190 s says little by itself, since the new commands took 213 to 282 s with their checks. But 0.6.0's last reports showed at most 2,655 of the 50,000 uploads.
  With 20,000 sites it had 4,697 in one turn, and its node did not answer in the other two.
- The ratio of 9.2 on the busy host flattered. From 2,000 to 20,000 sites an upload's CPU time grows from 3.2 to 3.8 ms to 6.1 to 7.2, and the downloads take 15 times as long.
  The small crowd had the VM to itself, and the large one did not.
- 0.6.0's 99 ms on 24 nodes came from a busy machine. In turns the gain is a factor of two, and not of four.
- The benchmark called its load a limit in all runs of `nodes-24`, and in the new runs of `wide`, `nodes-4` and `national`.
  In `national` it was behind for 37 to 49 s. The merge is quicker than the 40.7 s at `a482035`, but the downloads are 13 to 28 s slower. The likely cause is that the load had only ten cores.
