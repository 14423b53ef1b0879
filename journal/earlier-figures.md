# Figures that the manual gave for earlier releases

The manual states today's figures, once each. These are the ones that it gave before, with its remarks on those runs. Those of [0.7.0](#070s-large-models-on-one-machine) come last.
Those of [0.5.0](#050-at-the-full-size) come before them, and their runs of `bench` had `--keep-uploads 0 --keep-versions 2`. All before them are of 0.4.0 or earlier. One of the remarks was wrong:
it says that the cores set the pace of a round within 0.1, and a later trace found them idle for 45% of it.

## The full size

2,000 sites and 224 matrices of 4096 x 4096, with TLS and etcd. Uploads are float32, and all sites finish training at the same moment.
There were 64 nodes and 72 load machines, each a VM of 4 AMD EPYC cores and 16 GiB, and 3 ledger hosts.

    exactmerge bench --url URLS --part I/72 --coordinator HOST:7100 --floors floors.json --preset full --model full \
        --processes 3 --rounds 3 --links clinic --upload-tolerance 0.1

| Sites' links | Uploads | Turnaround p99, by round | p50 | What the links need | Until the close | Then to the publish | Then to 99% held |
|---|---|---|---|---|---|---|---|
| Clinic, 100/20 Mbit/s | lossless | **196, 192, 191 s** | 185 to 187 s | 164 s | 161 to 164 s | 12 s | 17 to 20 s |
| Clinic | within 0.1 | **74, 82, 101 s** | 64 to 87 s | 27 s | 39 to 70 s | 5 to 19 s | 16 to 30 s |
| Mixed, down to 25/5 | within 0.1 | **119 s**, one round | 99 s | 108 s | 80 s | 8 s | 32 s |
| No limit | lossless | **115, 107, 110 s** | 96 to 107 s | | 67 to 84 s | 10 to 28 s | 16 to 22 s |

A version was a download of 88 to 93 MB, against 7.5 GB for the dense weights. Uploads took 25.4 bits a value lossless and 3.2 within 0.1,
or about 373 and 46 MB at rank 64. No node's memory passed 4.7 GB. Lossless uploads on mixed links were not run; by their bytes, rank 64 at 5 Mbit/s
needs 10 minutes. Nor were fewer than 64 nodes.

**The machines were slow, and that is much of the gap to the links.**

- A node multiplied at 513 GFLOPS, and got 289 MB/s both ways at once and 273 MB/s towards the sites, through tunnels that take about a core.
  At those rates the floor of the round without limits is 42 s.
- A node spends about 100 CPU s on a round within 0.1, and 150 to 200 on a lossless one. Uploads within 0.1 arrive in 19 s, so the cores set the pace.
- In two earlier rounds in which it was read, the hosts took up to half of the CPU time of several nodes, and the last uploads were on those.
- A load machine plays 28 sites, which is over 1% of them, so the slowest one sets the p99 of the downloads. The median site's download took 11 to 12 s, where its link needs 7.5.

A real site of rank 4 ran `Site.pull` on a VM of its own in the rounds on clinic links. Its folders were ready 16 to 23 s after the publish.

In two more rounds within 0.1, one node was killed and then another was paused, each about 18 s into the uploads. Both rounds took 72 s and passed
their checks, so the cost is lost in the spread of healthy rounds. A node that is slowed to a tenth costs far more [in the simulator](../tests/simulation/README.md).

[The journal](links.md) has the traces, and release 0.3.0 on the same machines.

## The stand-in

From here on, each figure comes from a single VM with 32 AMD EPYC vCPUs and 128 GiB, which nodes and sites shared. Its
speed varies by up to a factor of two from hour to hour, so compare only within a table.

2,000 sites and 28 matrices of 1024 x 1024, in a rush over loopback: 5.9 GB up and 2.9 GB down. The figures are of round 2,
as the median of three runs with the worst in brackets. The baseline is one process that keeps nothing durable and sends
a dense base, 127 GB in all. It has one run.

    exactmerge bench --preset stand-in      # or with --baseline

| | Turnaround p99 | First upload to publish | Close to publish | Acknowledgement p99 | Peak memory a node |
|---|---|---|---|---|---|
| 8 nodes | **27.8 s** (29.0) | 26.0 s (27.3) | 2.6 s (2.7) | 23.2 s (24.5) | 1.0 GB (1.1) |
| The baseline | 96.5 s | 23.2 s | 7.3 s | 15.8 s | 14.7 GB |
| Floor | 5.4 s | 4.8 s, all of it synced writes | | | |

With uploads this small and links this fast, a node is bound by its cores: it spends about 40 CPU s on a round. Coding
the uploads pays on a clinic's link, and here it only costs time.

With `--width 128 --ledger etcd --sites 1000 --rounds 1 --pulls 0`, the turnaround is 8.0 s (8.0). The time of 10,000 such sites is not known.
[The journal](one-machine.md) compares earlier releases, and one of them with chorus.

## A full-size pull

One new version of 224 matrices of 4096 x 4096, about 95 MB, at 100 Mbit/s on 4 cores of an AMD EPYC VM. The figures are the median
and the worst of versions 2 to 5 in three runs. The server is a stand-in on loopback.

| Site | Ready after its last byte | CPU | Written |
|---|---|---|---|
| Weights in memory, through `Site.fetch` as a Learner does | **0.7 s** (2.3) | 25 to 35 s | 0.61 GB, beside its upload |
| `exactmerge pull` at rank 16, in 700 MiB | **4.0 s** (8.7), in one run | 38 to 42 s | 8.55 GB, of which 7.5 are the folded copy |

`pull` is bound by its cores and by syncing that copy, which needs a disk of 0.7 GB/s to keep up with this link.
[Patches](../docs/patches.md) and [the arithmetic](../docs/arithmetic.md) have the parts.

    python -m benchmarks.pull --matrices 224 --cores 4 --mbit 100 --round-trip-ms 30 --repeats 4

## Slow senders, and many matrices

From `benchmarks/flow.py`, with everything on one idle VM of 4 cores.

| Command | Load | Result |
|---|---|---|
| `senders --nodes 1` | 90 uploads of 50 MB at 20 Mbit/s each | 1.07 to 1.20 times what the links need, in six rounds. The last began within 2.1 s. |
| `senders --nodes 3` | The same through one of three nodes, which with the senders overload the cores | 2.1 to 2.2 times |
| `matrices 400 4000` | One upload to a model of tiny matrices, on three nodes | 4.4 and 37.9 s to the publish |

## The simulator beside real rounds

Its machines are alike and keep their speed, so it gives what the policy can reach. Uneven machines are slower by over 25%.
Its costs come from the benchmarks of the parts, and were not fitted to these rounds.

| Turnaround p99, 2,000 sites | Simulated with `time benchmark` | Real |
|---|---|---|
| A rush on 8 nodes and 28 matrices, given the 150 MB/s that they moved at the time | 103 and 92 s | 98 s |
| The same on faster links, with release 0.3.0's pacing and formats | 36 s | 51 to 58 s |
| The full size on clinic links at a tolerance of 0.1, simulated at an eighth | 45 s | 82 s, with 6 to 8 of 64 nodes at half their CPU |
| The same with counted records, at the costs guessed for them: 4 ns a value to decode, 2 to check, and products at 2.2 times a core's float rate | 41.7 and 40.4 s | 39.5 s |
| With the measured costs instead. A node's threads work 14 s, down from 24, but the links set the pace. | 40.9 and 39.7 s | 39.5 s |

## Remarks on the checks

- Seeds 0 to 9,999 of the simulator passed on commit 8a85861. A seed averaged 1.8 s of CPU, 24 s of virtual time, 4 versions and 10 acknowledged uploads.
- In the combined faults of seeds 100 to 103, a frozen node repeated a deletion during a restore. The client was mended after that run.
- In the table of one failed node, the faults came 5.2, 11.5, 4.8, 14.2, 14.8 and 5.6 s into the uploads, by row. There the clinic figures of the first three rows are from commit 92979b7, and the rest from afc7014.
- A simulation of 1,000 nodes had not ended after 40 minutes. At 256 nodes, looking through the blobs for missing copies was 30% of the real CPU in a sample.

## What limits many nodes

One round of 60 clinics and 14 matrices, from `python -m journal.code.simulated_growth NODES`:

| Nodes | Turnaround | Reads of blobs between nodes | Polls of peers' load | Ledger writes | Events to watches |
|---|---|---|---|---|---|
| 16 | 12.8 s | 660 | 1,252 | 315 | 5,000 |
| 64 | 13.0 s | 2,401 | 3,044 | 361 | 23,000 |
| 256 | 13.2 s | 8,237 | 4,696 | 380 | 97,000 |

Nothing slows down by 256 nodes, and nothing is gained. The rest is worked out from that growth, since a run of 1,000 nodes had not
ended after 40 minutes:

- A matrix is never split, so past 224 nodes the full size merges no sooner.
- Every node fetches every new version, in two reads a matrix. At 1,000 nodes that is 450,000 requests and 100 GB, half of what the sites pull.
- Every node watches every write. A full-size round's 7,000 writes make 7 million events at 1,000 nodes, or 47 s at the 150,000 a
  second that the model assumes of etcd. This is the first limit, and it has 12 s at 256 nodes.
- Every node looks through every blob for missing copies. At 256 nodes that was 30% of the real CPU in a sample of the simulation.

## CPU time of the coders

| CPU time for one matrix at 1e-5, on a busy AMD EPYC VM | Encode | Decode |
|---|---|---|
| A patch | 55 ms | 25 ms |
| A head's patch | 12 ms | 6 ms |
| A whole grid, at about round 30 | 95 ms | 80 ms |
| A trace | 8 ms | 6 ms, and 4 for a run of them |

CPU nanoseconds a value for 224 matrices of 4096 x 4096, from `python benchmarks/uploads.py` on an AMD EPYC VM with AVX-512 and
every other core busy. Coding includes hashing. A site codes on up to 8 threads, and sends once all is coded.

| Rank | Code, lossless | Code, 0.1 | Decode, lossless | Decode, 0.1 |
|---|---|---|---|---|
| 4 | 13.7 | 16.3 | 5.5 | 4.0 |
| 16 | 10.5 | 11.3 | 4.2 | 3.1 |
| 64 | 11.1 | 14.6 | 5.1 | 3.4 |

So four such cores code a rank-64 upload in 0.33 s lossless, which is 8 Gbit/s, and in 0.43 s at 0.1, which is 0.8 Gbit/s.

## Examples

`python -m examples.deadline` scales this down 30 times: 20 sites of ranks 4 to 64 train a small model on paced mixed links, in 16
rounds of 40 s, each with more records than fit. They counted in all 291 rounds after their first. The site of rank 64 on a link of
25/5 got through a third as many records as the others.

`python -m examples.classifiers` gave an export within 1.4e-7 of the sites' own mean over three rounds, heads included.
The deployment's steps were last run under systemd for an earlier release, on three Debian 13 containers, with killed services, a recovery and a growth of the ledger.

## `python -m tests.independent local`

| | `plain` | `governed` |
|---|---|---|
| Faults, and power cuts of all five hosts among them | 17, 4 | 13, 5 |
| Acknowledged uploads; those set aside by the admin; those lost | 421; 0; 0 | 360; 68; 0 |
| Versions, and those with rounded uploads | 46, 0 | 33, 18 |
| Worst merge error, where promise 4 allows 1e-6 | 1.5e-7 | 1.6e-7 |
| Worst start, in units in the last place | 0.90 | 0.90 |
| Uploads begun without a quorum, and those acknowledged | 20, 0 | 9, 0 |
| Admins' changes; held versions; backups restored | | 231; 13; 8 |
| Verdicts broken | 0 | 0 |

With `fsync` turned off in the nodes, the check fails as it must: the first cut of all hosts loses a version and its uploads.
These hosts are not separate machines. They share a kernel and a clock, and no drive's own cache has lost power.

## 0.4.0 at the full size

64 nodes and 72 load machines of 4 cores, with TLS and etcd. On other machines, and with its benchmark's choice of nodes mended, it took [50.7 and 182 s](cluster-wait.md#the-rounds).

| Sites' links | Uploads | Turnaround p99, by round | What the links alone need | Until the close | Then to the publish | Then to 99% held |
|---|---|---|---|---|---|---|
| Clinic: 100 Mbit/s down, 20 up | lossless | **196, 192, 191 s** | 164 s | 161 to 164 s | 12 s | 17 to 20 s |
| Clinic | [within 0.1](../docs/uploads.md) | **74, 82, 101 s** | 27 s | 39 to 70 s | 5 to 19 s | 16 to 30 s |
| [Mixed](../src/exactmerge/bench/README.md#the-load), down to 25 and 5 | within 0.1 | **119 s** | 108 s | 80 s | 8 s | 32 s |
| No limit | lossless | **115, 107, 110 s** | | 67 to 84 s | 10 to 28 s | 16 to 22 s |

| In those rounds | |
|---|---|
| An upload of rank 64 | 373 MB lossless, and 46 MB within 0.1 |
| A version's download | 88 to 93 MB. These are early rounds, and [later ones are larger](../docs/patches.md#figures). |
| A node's CPU time in a round | 150 to 200 s lossless, and about 100 s within 0.1 |
| A node's peak memory | 4.7 GB |
| A node's own speed | 513 GFLOPS, and 289 MB/s each way at once |
| A real site of rank 4, with `Site.pull` on a VM of its own | Its folders are ready 16 to 23 s after the publish |
| Turnaround within 0.1 with one node killed, or paused, 18 s into the uploads | 72 s each, in one round each |

The machines are uneven, since their hosts take up to half of some nodes' CPU time. A load machine plays over 1% of the sites, so the slowest one
sets the p99 of the downloads. Fewer than 64 nodes were not run, nor lossless uploads on mixed links: at 5 Mbit/s, rank 64 needs 10 minutes.

## 0.4.0's arithmetic and quality

`python benchmarks/arithmetic.py`, on a nearly idle core whose large float32 product ran at 91 to 97 GFLOPS. The median of three runs, and the worst:

| Merging 2,000 sites, from record bytes to the checked mean | A matrix | GFLOPS | Share of the core's large float32 product |
|---|---|---|---|
| 4096 x 4096 | 13.8 s (14.3) | 75 (72) | 79% (77%) |
| 1024 x 1024 | 0.98 s (0.98) | 66 (66) | 72% (70%) |

`python -m examples.federate --dtype bfloat16`, when every rank had a scale of 2:

| Version | Sites counted | Held-out loss | Patch, bits a weight | Patch, MB | Head or its patch, MB |
| --- | --- | --- | --- | --- | --- |
| 0 | | 6.393 | | | 12.6 |
| 1 | 8 | 4.023 | 0.063 | 0.84 | 8.7 |
| 2 | 8 | 2.966 | 0.079 | 1.04 | 7.2 |
| 3 | 8 | 2.132 | 0.085 | 1.12 | 7.0 |
| 4 | 8 | 1.645 | 0.083 | 1.10 | 7.0 |
| 5 | 8 | 1.339 | 0.087 | 1.16 | 7.0 |

With uploads within 0.1 and no counted records, the small model ended at 2.162 (2.159 to 2.167) after 30 rounds, for 47 kB up. The long run ended at 2.090.

## 0.4.0's fault runs

| Run | Figures |
|---|---|
| Combined faults | 232 faults, 181 versions, no broken promise, and one failure [in a restore](independent-check.md). Two more versions came a median of 8.1 s after a healing, and 22.2 s at worst. |
| One lasting fault | 3 to 9 s until two more versions, but 27 s with a slow link on three nodes |
| 500 rounds | Memory, disk and ledger grew 1.029, 0.957 and 1.012 times. Nodes had no worker processes then. |

## 0.5.0 at the full size

2,000 sites of ranks 4 to 64 train 224 matrices of 4096 x 4096, the trained part of a 7B model. Uploads are float32, and all sites finish
training at the same moment. There are 64 nodes and 100 load machines, each a VM of 4 AMD EPYC cores and 16 GiB, and 3 ledger hosts, with TLS and etcd.

    exactmerge bench --url URLS --part I/100 --coordinator HOST:7100 --floors floors.json --preset full --model full \
        --rounds 3 --links clinic --upload-tolerance 0.1

| On clinic links: 100 Mbit/s down, 20 up | Commit | Turnaround p99, by round | What the links alone need | From the last upload's last byte to the publish | Then to 99% held | CPU a node |
|---|---|---|---|---|---|---|
| Uploads [within 0.1](../docs/uploads.md) | `5cf92c0` | **38.0, 37.7, 39.0 s** | 27 s | 7.0 to 8.5 s | 8.5 s | 54 s |
| The same, with results copied as they are now | `ec8b641` | **36.8, 36.0 s** | 27 s | 4.2 s | 9.3 s | 57 to 60 s |
| Lossless uploads | `5cf92c0` | **185, 179 s** | 164 s | 8.2 and 11.7 s | 8.9 s | 152 to 164 s |

Those commits led to 0.5.0. Later changes have been timed on one machine and [on nine](../docs/failures.md#what-a-fault-costs).

| In those rounds | |
|---|---|
| An upload of rank 64 | 373 MB lossless, and 46 MB within 0.1 |
| A version's download | 88 to 90 MB. These are early rounds, and [later ones are larger](../docs/patches.md#figures). |
| A node's peak memory | 4.5 GB |
| A node's own speed | 506 GFLOPS, and 274 MB/s each way at once |
| The load's own queueing, which is not subtracted | Up to 5 s for small uploads, and none for the last to end |
| A real site of rank 4, with `Site.pull` on a VM of its own | Its folders are ready 26 and 27 s after the publish, since it needs 65 s of CPU there |

The machines are uneven, since their hosts take up to half of some nodes' CPU time. Mixed links and links without a limit were last run at this size on
[release 0.4.0](earlier-figures.md#040-at-the-full-size). Lossless uploads do not suit mixed links: at 5 Mbit/s, rank 64 needs 10 minutes.

## 0.5.0 on one machine

Nodes and sites share one VM of 32 AMD EPYC cores, and talk over loopback with no limit. Its speed varies from hour to hour.
Unless a row says otherwise, it is the median of three runs of `05a560d` on a quiet machine, in turns with [older commits](short-calls.md#where-it-stands).

| `exactmerge bench` with | Load | Turnaround p99 | Runs |
|---|---|---|---|
| `--preset small --rounds 4` | 20 sites, one node, 28 matrices of 1024 x 1024 | **1.11 s** | The worst round took 1.19 s |
| `--preset stand-in` | 2,000 sites, 8 nodes, the same matrices | **16.0 s** | The worst took 16.2 s |
| The same with 0.6.0, at `3653904`, on a busier host | | 21.8 s | 18.3 to 24.8 s, [in turns with 0.5.0](cost-of-the-fixes.md), which took 16.9 to 23.0 s |
| The same, with nodes on [free-threaded Python 3.14](../docs/deployment.md#2-set-up-each-host) | | 12.0 s | Median of three, at the earlier `2d5570d`, before such a node gave freed memory back at once |
| `--preset stand-in --baseline` | That load on [a plain server](../src/exactmerge/bench/README.md#what-to-compare-with), which keeps nothing durable and sends dense weights | 96.5 s | One, from release 0.4.0 |

The stand-in's bytes and products alone need [5.6 s](../src/exactmerge/bench/README.md#floors). On links this fast a node is bound by its CPU time and by Python's lock, and
coding the uploads only costs time. The largest node takes 1.5 GB with its workers.

## 0.5.0's push on a fast link

A real site on 4 cores sends 224 matrices of 4096 x 4096 in float32 at 1 Gbit/s, to one node with TLS on the same quiet AMD EPYC VM.
The seconds run from the call to the receipt: the median of three, and the worst.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.push

| Rank | Within 0.1 | Lossless | Uncoded |
|---|---|---|---|
| 4 | 0.35, 0.71 (2 MB) | 0.58, 1.24 (22 MB) | 0.38, 0.49 (29 MB) |
| 16 | 0.61, 0.67 (8 MB) | 1.61, 1.81 (89 MB) | 1.16, 1.20 (118 MB) |
| 64 | 2.20, 2.76 (34 MB) | 4.40, 6.93 (356 MB) | 4.25, 8.26 (470 MB) |

On a link this fast, rounding halves a large push, and lossless coding saves no time. A site [codes everything](upload-coding.md#the-coders-speed) before it sends, so a rounded
push is bound by the cores, and not by the link. Sites always code; the benchmark turns that off for the last column.

## 0.5.0 with slow senders, and many matrices

From `python benchmarks/flow.py`: one run each on a busy machine, unless the row says otherwise.

| With | Load | Result |
|---|---|---|
| `senders --nodes 2 --matrices 80 --rounds 1` | 90 uploads of 42 MB at 20 Mbit/s each, on 8 cores | 21.0 s, or 1.19 times what the links need |
| `senders --coding --nodes 1 --rounds 1` | 90 whole clients that code, keep and send 42 MB each, on 32 idle vCPUs with one disk | 1.24 to 1.32 times what the links need, in five runs. The first byte leaves after 2 s, and the receipt comes 1.4 s after the last, while the node merges |
| `matrices 400 4000` | One upload to a model of 400, then 4,000 tiny matrices | 4.0 and 39.8 s to the publish |

## 0.5.0's everyday operations

Seconds from Python, on three local nodes with TLS on a quiet VM of 32 AMD EPYC cores. Each figure is the slower of two runs. The small model has the shapes of
SmolLM2-135M, and the wide one four matrices of 4096 x 4096. Pulls and exports are checked against a float64 sum.

    python -m benchmarks.operations --dir /scratch --sizes tiny,135m,wide --tls yes --repeats 1

| | Tiny, 0.2 MB | Small, 269 MB | Wide, 134 MB |
|---|---|---|---|
| Create | 0.14 | 1.7 | 0.5 |
| First pull; a new version | 0.15; 0.11 | 1.6; 0.8 | 0.7; 0.3 |
| Push | 0.06 | 0.2 | 0.07 |
| Close and merge; roll back | 0.08; 0.11 | 0.9; 2.2 | 1.1; 0.9 |
| Status, report, exclude or approve | 0.04 | 0.03 | 0.04 |
| Export; with `--lora 32` | 0.07; 0.05 | 1.2; 1.3 | 1.9; 2.0 |
| Audit | 0.10 | 2.0 | 2.9 |
| Backup; restore | 0.19; 0.31 | 2.3; 5.2 | 1.6; 1.9 |

The command takes 0.3 to 0.8 s longer in most cases, for its start-up. Plain HTTP takes about as long as Python.

## 0.7.0's large models on one machine

Nodes and sites share a VM of 32 AMD EPYC cores with AVX2, on which the releases took turns. A range is three runs, and any other figure is one.
[The journal](ready-benchmark.md) has every run, with its options and what ran beside it.

    python -m benchmarks.goals NAME
    python -m benchmarks.side_costs NAME    # for small-model, bystander and third-copy

| Name | Work | Measure | Goal | 0.6.0 | 0.7.0 |
|---|---|---|---|---|---|
| `national --late-uploads` | Two national layers on 3 nodes of 4 cores. Not in turns | Ready p99 | 161 s | 397 s | **193 to 223 s** |
| `wide` | 2,000 sites, 4 matrices of 10752 x 10752, 3 nodes | Turnaround p99 | 20 s | 97 to 109 s | **26 to 30 s** |
| `70b --rounds 1` | One layer of a 70B model, one node of 6 cores | Close to publish | 8 s | 174 to 185 s | **5.2 to 8.9 s** |
| `70b-on-three` | The same on three nodes | Close to publish | | 65 s | **3.5 to 8.1 s** |
| `70b-loss` | And one is killed just after the close | Close to publish | 8 s more | 116 s | **4.9 to 9.7 s** |
| `head` | 128256 x 4096 on three nodes of 8 GiB | Close to publish | It merges | Refused | **3.4 to 3.6 s** |
| `learner --node-cores 3` | Two national layers, at a site of 8 cores that holds them in arrays | Ready after the last byte | 3 s | 3.4 s | **0.4 s** in all three |
| `small-model` | 100 sites with tiny matrices, on a node that also merges an 8B layer | The slowest of 20 closes | 1 s | 25 to 37 s | **0.24 to 0.28 s** |

These goals are missed:

- **The national slice** is bound by its products. With AVX2 they need about 70 s of a node's four cores, and the largest uploads come last. AVX-512 VNNI halves that time.
  The synthetic sites also fell behind.
- **`wide`** spends 15 to 16 s on its uploads, which the synthetic sites code on the nodes' own cores, and 7 to 9 s on the merge.
- **`70b`** missed once, when its node used 44 CPU s instead of 24. We do not know why.

## 0.7.0's crowds on one machine

The matrices are tiny, so these show what each site costs. The method is as above.

| Name | Work | Measure | Goal | 0.6.0 | 0.7.0 |
|---|---|---|---|---|---|
| `sites-2000` | One node | Turnaround p99 | | 21 to 25 s | **8.5 to 9.9 s** |
| `sites-20000` | One node | Turnaround p99 | 11 times that | Cut off | **145 to 169 s**, or 16 to 17 times |
| `sites-50000` | Four nodes | Turnaround p99 | 100 s | Cut off | **104 s, 117 s and a failed run** |
| `nodes-4` | 10,000 sites | The nodes' CPU for an upload | 5 ms | 24 to 26 ms | **5.5 to 6.2 ms** |
| `nodes-24` | 2,000 sites | The same | 15 ms | 37 to 43 ms | **20 to 22 ms** |
| `bystander` | A node that has no part in an upload | Its CPU for one | 0.15 ms | 0.93 to 1.15 ms | **0.20 to 0.23 ms** |
| `third-copy --sites 1000` | Keeping an upload, less deleting it | The nodes' CPU | 14 ms | 13 to 14 ms | **0.8 to 2.7 ms** |
| `third-copy --sites 10000` | The same | The same | 14 ms | Cut off | **0.4 to 1.0 ms** |

We cut 0.6.0 off after about three minutes, set-up included. In the failed run, three of the 50,000 uploads were not accepted, and the version was published without them. The benchmark's own `max_update` was too low for so many sites, which gives just that with some seeds.

Only the third copy meets its goal. The others are [missed](upload-line.md#where-it-stands) because a node is bound by Python's interpreter lock, and every node applies every event of the ledger.
With TLS, one node needed 185 s to accept 20,000 uploads, since they exceed its connections.

With 1,500 lossless uploads of 0.3 MB, an upload now costs 3 nodes 16 to 17 ms of CPU, and 24 nodes 28 to 30 ms. On `54fc1d94` those were 24 to 29 and 39 to 50 ms. The goals are missed: half of that on 24 nodes, and 1.25 times the cost on 3.
These are three runs each, in turns on an AMD EPYC of 32 cores, of `python -m benchmarks.goals nodes-24 --sites 1500 --upload-tolerance 0 --seed 1 --rounds 1`, with `--nodes 3` for the first. [The journal](cheap-uploads.md) has what remains.

## The pilot and a site, as 0.10.0's manual gave them

### A pilot on one machine

Eight real sites train 56 matrices of 4096 x 4096, and one node has six cores. These are three turns on a VM of 32 cores, each read in its third round. The second rounds took 3.7 to 4.3 s, and `no-pause` was last run on 0.9.0.

| `python -m benchmarks.goals` | Measure | Goal | `54fc1d94` | Today |
|---|---|---|---|---|
| `pilot --rounds 3` | Ready p99 | 3 s | 14.6 to 18.8 s | **2.6 to 3.5 s** |
| `no-pause` | From one round to the next | 1.15 times as long | 16.6 to 19.6 s | **16.5 to 17.5 s** |

The whole 8B model ran on such a VM with sites on links of 100/20 Mbit/s, and a node of 8 cores whose folder was in memory. The sites were synthetic, and each was charged the decoding of a real one.
Each figure is a single round. [The journal](whole-pilot.md#with-cut-matrices-in-workers) has the command, and shows where the time goes.

| Round | Ready p99, `54fc1d94` | Today | Floor | Goal | The fold has ended |
|---|---|---|---|---|---|
| 8 sites, short | 167 s | **67.2 s** | 57 s | 70 s | 146 s |
| 8 sites, long | Not run | **85.8 s** | 67 s | 85 s | 235 s |
| 24 sites, short | Not run | **80.2 s** | 58 s | 70 s | 171 s |

The last two miss their goals. Their merges take 14 and 19 s, of which the node's cores are idle for a quarter to a third.

### Beside NVFlare

Eight real sites of rank 16 trained 28 matrices of 4096 x 4096, with the move of a short round, on loopback. The server and the sites shared six cores of an AMD EPYC, and the systems took turns.
Each row is three rounds. NVFlare 2.9.0 ran its stock FedAvg, which averages the factors, keeps no base weights and syncs no upload. Neither system used TLS.

    taskset -c 0-5 python -m benchmarks.goals pilot-shared --matrices 28 --rounds 4 --keep-versions 2
    python benchmarks/nvflare_round.py --help

| System | Until all can train again | The server's CPU until then | A site downloads until then | Error against the exact mean |
|---|---|---|---|---|
| NVFlare as it comes | 3.5 to 4.0 s | 2.3 to 2.7 s | 14.8 MB | 22% |
| NVFlare, polling every 0.1 s | 2.5 s | 3.3 to 3.4 s | 14.8 MB | 22% |
| exactmerge | **1.8 to 2.3 s** | 5 s | 3.0 MB | 7e-8 |

The goal of half of NVFlare's time is narrowly missed. exactmerge also has more to do while the sites train. Its fold ends at 8 s, and the fetch ahead at 11 s. In all, its server takes 26 to 29 CPU s and a site downloads 9 to 15 MB.

### A site's operations

These are single runs on 8 cores of a busy Xeon, of which the site got under half. [The journal](site-by-tiles.md#figures) has more.

    python journal/code/site_operations.py 70b

| Seconds | One 70B layer, 0.6.0 | 0.7.0 | SmolLM2-135M, 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| The first `pull` | 13.3 | 5.9 | 3.5 | 2.1 |
| The next `pull` | 7.9 | 3.1 | 3.5 | 4.4 |
| `export` | 34.1 | 7.2 | 4.5 | 3.8 |
| `export --lora 64` | 59.1 | 11.3 | 18.9 | 5.2 |

`pull` writes and syncs every trained matrix, which is 137 GB for a 70B model, so its disk sets the pace. A `Learner` writes little, but reads 3 bytes a weight from its workspace for each version.
`python -m benchmarks.pull --model 27b --layers 4 --mbit 100` times both on your machine, and `python -m benchmarks.operations` times an admin's operations.

## Separate machines, as 0.10.1's manual gave them

These ran on AMD EPYC VMs with AVX-512 VNNI, whose traffic went through tunnels that use their cores. Such machines differ in speed by up to a factor of two. In each row, both releases ran on the same ones.
Each figure is one round, with no uploads and two versions kept. A short round moves the weights as about 200 steps of training do, and a long one as 1,000.

- **National:** ten layers and 5,000 sites, on 16 servers of 4 cores, with 3 ledger hosts and 43 machines for the sites. [The journal](national-slice.md) has the command.
  The hosts took a tenth of the servers' cores. Rows for turnaround had no real sites, whose decoding adds up to 4 s.
  The rows for Zen 5 are of 0.10.0, and its short rounds also had [the first changes](where-the-time-goes.md#beside-090-on-the-same-machines) to the order of uploads, two of them with trial settings. Today's code has run only on Zen 4.
- **Pilot:** four of the 8B model's 32 layers and 8 real sites. The server had an eighth of the target's: one core, 4 GiB and a disk of 15.6 MB/s. The links were scaled too.
  Its newer figures are of 0.9.0, for which the disk was held to that rate only in the timed round, and the long round's was set free before its fold had ended.

| Round | Ready p99, `54fc1d94` | Today | Floor | Goal | The fold has ended |
|---|---|---|---|---|---|
| National on Zen 4, short | 410 s | **228 s** | 97 s | 125 s | 262 s |
| The same, with a node lost just after the close | Not run | **235 s** | 97 s | 140 s | 255 s |
| National on Zen 4, long: turnaround p99 | Not run | **302 s** | 113 s | 160 s | 319 s |
| National on Zen 5, short: turnaround p99 | Not run | 142 s, twice | 97 s | 125 s | 152 and 153 s |
| The same, with a node lost just after the close | Not run | 149 and 151 s | 97 s | 140 s | 162 and 161 s |
| National on Zen 5, long: turnaround p99 | Not run | 170 s | 112 s | 160 s | 187 s |
| Pilot, short | 366 s | **67 s** | 57 s | 70 s | 578 s |
| Pilot, long | 495 s | **82 s** | 68 s | 85 s | After 533 s |

The pilot's slice shows what its slow disk costs. A slice of one core cannot show idle cores, so [the whole model](../docs/performance.md#a-pilot-on-one-machine) is the measure of the merge.

The national slice misses all three goals, because its servers' cores are the limit. Until a short round's publish, a node needs 260 to 280 CPU seconds on Zen 5 and 485 on Zen 4, for a goal of 240.
On Zen 4, 0.10.0 took 271 s for the long round, which is 31 s less than today's figure. One round each cannot tell a regression from the hosts' noise. The rows for Zen 4 also had a rule for repeats that is suspected of that, and that today's code lacks. The load's own processes were a limit in the round of `54fc1d94`.
Between zones, a short round sent 121 to 157 GB with its fold, and a long one 154 GB. [The journal](where-the-time-goes.md#with-the-last-uploads-mended) shows where the time goes.

With 0.7.0 and tiny matrices, 96 nodes on such servers took 58 s for a round of 5,000 uploads. When a third of them were away for a minute at the peak, the version was out 22 s after their return.
The ledger sent its watchers 1.7 million events in that round.

The last run of a whole model was of 0.5.0, with [2,000 sites and a 7B model on 64 nodes](#050-at-the-full-size).
