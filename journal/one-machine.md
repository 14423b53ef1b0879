# Rounds on one machine, release by release

## 0.5.0: the stand-in waits for the interpreter's lock

[Crowds](crowds.md) has the changes that followed these measurements.

The goal was half of 0.4.0's turnaround. These are round 2 of `bench --preset stand-in`, in turns on a quiet VM of 32 AMD EPYC vCPUs.

| Three runs | 0.4.0 | 2d5570d | The same, with nodes on Python 3.14t |
|---|---|---|---|
| Turnaround p99 | 32.2, 30.2, 28.9 s | 21.0, 19.6, 19.6 s | 12.0, 12.3, 11.6 s |
| Close to publish | 3.3, 5.1, 3.3 s | 0.9, 1.0, 1.0 s | 0.5, 0.7, 0.5 s |
| CPU a node | 42.2, 37.7, 36.6 s | 28.9, 27.2, 27.5 s | 29.3, 29.4, 27.8 s |
| Peak memory | 1.0, 1.1, 1.1 GB | 1.0, 1.2, 1.1 GB | 1.3, 1.5, 1.3 GB |

**On Python 3.11 the goal is missed, at 0.65.** Without the lock the same code spends the same CPU time and reaches 0.40.

We sampled the lock's holder in one node with `py-spy --gil`. The loop had 65% of the samples, the checks 14% and the merge 9%.
The dearest lines were the calls that wake the pump (11%) and `ThreadPoolExecutor.submit` (3%). No other line of Python had 2%.
Three small changes ran side by side on a busy machine, four times, with `bench --sites 400 --nodes 2 --pulls 0 --processes 3`.

| Each by itself, round 2 | Turnaround p99, s | CPU a node, s |
|---|---|---|
| None | 13.2, 12.4, 13.3, 13.0 | 16.3, 15.6, 16.6, 15.5 |
| Calls to the pump go through `call_soon`, so that those of one turn can share a wake-up | 12.9, 13.0, 12.9, 12.9 | 15.2, 16.0, 15.5, 15.9 |
| `body_chunks` takes what has arrived with `read_nowait`, and sets a timeout only if it must wait | 12.3, 12.7, 13.7, 12.5 | 14.6, 15.5, 16.1, 15.5 |
| Four threads for arithmetic, in place of one a core | 12.2, 13.1, 11.8, 12.4 | 16.1, 15.6, 15.3, 16.3 |

None shipped. The first two gain nothing that shows. Fewer threads may gain 6%, but the ranges overlap, and it concerns only nodes that
share a machine, for which `threads` can be set. It would not close the gap.

In the first minute of a round of 10,000 sites at one node, the lock was held in about two samples of three. The loop had 74% of those, and
waking the pump 10%. The rest was spread over accepting connections and parsing, routing and answering requests. We tried no change for it.

### Against the first round and 0.3.0

In turns on such a VM, with `--preset stand-in --rounds 1` and `--preset pilot --rounds 3`.

| Turnaround p99, three runs | 9ac254a | 0.3.0 | ec636c8 |
|---|---|---|---|
| Stand-in, round 1 | 69.1, 42.5, 28.0 s | 23.6, 23.1, 20.3 s | 19.2, 20.9, 18.7 s |
| Pilot, the worse of rounds 2 and 3 | 1.56, 1.58, 1.69 s | 1.15, 1.19, 1.24 s | 1.90, 1.95, 1.78 s |

The stand-in has won back what 0.4.0 lost, though a node's peak memory is about three times 0.3.0's. **The pilot is still 1.6 times
slower than on 0.3.0** ([small cases](small-cases.md)). A limit of 80 s cut off the command of the 69.1 s run after its round.

### Crowds

One run each, on ec636c8. On 16 vCPUs, 1,000 sites of width 128 on etcd took 20.3 s, of which 17 for the uploads. The uploads of 10,000 took
231 s, and the command was cut off before its checks. **So the goal of 11 times is missed.** Ninety whole clients at one node
(`benchmarks/flow.py senders --coding --nodes 1`) took 1.39 and 1.27 times what their links need, against a goal of 1.2. They shared 32 vCPUs
for their coding, and the last began to send after 4.7 and 3.4 s.

## 0.4.0 is slower than 0.3.0 where links cost nothing

0.4.0 spends cores to save bytes, which is the right trade on a clinic's link. Over loopback only the cost shows.
These ran in turns on a quiet VM of 32 AMD EPYC vCPUs, with the commands of [0.5.0's figures](earlier-figures.md#050-on-one-machine).
The stand-in is commit 3876417 and the pilot 8a85861, against b617721.

| Three runs | 0.3.0 | 0.4.0 |
|---|---|---|
| Stand-in, turnaround p99 | 18.2, 19.5, 19.9 s | 27.8, 26.4, 29.0 s |
| First upload to publish | 16.4, 17.8, 18.0 s | 26.0, 24.8, 27.3 s |
| Close to publish | 0.4, 0.9, 0.5 s | 2.6, 2.4, 2.7 s |
| CPU a node | 27.3, 25.5, 26.8 s | 43.3, 40.2, 38.0 s |
| CPU of the load processes | 38, 37, 41 s | 65, 64, 63 s |
| Bytes up and down | 7.3 and 13.8 GB | 5.9 and 2.9 GB |
| Pilot, median turnaround p99 of three rounds | 1.15, 1.05, 1.14 s | 2.15, 2.28, 2.26 s |

The goal was to publish no later than the baseline plus what the syncs need. In the one run in which the baseline finished
within the time allowed, that is 26.0 s against 23.2 + 5.4 s. It is met only because the baseline slowed too: it is sent
the same coded uploads, and on 0.2.0 it published in 7 s.

The cause is not isolated. A profile of a whole benchmark of 400 sites, with set-up, load and checks, on a busy machine, gave
31% to Python, 28% to the kernel, 10% to coding and decoding uploads, 12% to products and 4% to hashing. So the coder's own
loops are unlikely to explain it all. The next step is to profile a node alone in both releases.

### What was left open

| Load | Result |
|---|---|
| 1,000 sites of width 128, on etcd, round 1 | 8.0, 8.0 and 7.5 s |
| 10,000 such sites | The command, with set-up and checks, was cut off at 85 s in three runs of three. |
| 400 matrices, `benchmarks/flow.py` | 2.6, 2.4 and 2.8 s, each just after one of those was cut off |
| 4,000 matrices | The command, with the 400 and both set-ups, was cut off at 35 s in three runs of three. |

Both limits were too short to say whether ten times the load takes more than 11 times as long.

## Earlier releases

Moved from the performance page. "This release" below is 0.3.0.

### The stand-in

From here on, each figure comes from a single VM with 32 AMD EPYC vCPUs and 128 GiB, which nodes and sites shared. Its
speed varies by up to a factor of two from hour to hour, so compare only within a table.

2,000 sites and 28 matrices of 1024 x 1024, in a rush: 7.3 GB up and 13.8 GB down. Medians of three, the worst in brackets,
on release 0.2.0.

    exactmerge bench --preset stand-in --rounds 4      # 8 nodes; or --baseline

| | Turnaround p99 | First upload to publish | Close to publish | Acknowledgement p99 | Peak memory a node |
|---|---|---|---|---|---|
| The reference | 14.7 s (15.9) | 13.0 s | 0.5 s | 12.1 s | 0.55 GB |
| The baseline: one process, nothing durable, a dense base | 48.0 s (51.0) | 7.0 s | 5.1 s | 1.6 s | 9.0 GB |
| `--residual 1e-6`: 0.17 bits a weight | 13.9 s (15.5) | 12.6 s | 0.5 s | 11.9 s | 0.58 GB |
| `--residual 1e-4`: 3.0 bits a weight | 17.0 s (17.2) | 13.1 s | 0.5 s | 12.3 s | 0.58 GB |
| `--arrivals spread --spread 30s` | 3.0 s (3.3) | | 0.5 s (0.6) | 0.9 s | 0.53 GB |
| `--sites 200` | 2.0 s (2.0) | 1.7 s | 0.6 s | 1.0 s | 0.48 GB |
| `--width 256 --ledger etcd --sites 1000` | 4.2 s (4.3) | 3.5 s | 0.2 s | 3.2 s | 0.19 GB |
| The same with `--sites 10000` | 50.0 s (53.4) | 45.0 s | 0.4 s | 44.2 s | 0.33 GB |

Ten times the sites take 7.3 times as long from 200 to 2,000, and 12.0 times from 1,000 to 10,000, where the polls and
probes of waiting sites add up.

The baseline publishes sooner, and then needs 125 GB to get the version out. With uploads this small, a node is bound by
Python's cost for each request, not by the wire or the disk.

#### Against chorus 0.2.0

Run in turns with `benchmarks/peer.py`. Chorus ran its first round, and its downloads are scaled up from 128 sites.

| | Turnaround p99, three runs | First upload to publish | Download a site |
|---|---|---|---|
| exactmerge 0.1.0, 8 nodes | 9.4, 12.5 and 12.6 s (1.2 to 1.3 times its floor) | 8.1, 10.8 and 10.9 s | 6.9 MB |
| chorus | 435, 623 and 727 s | 50, 47 and 70 s | 73 MB |

That is 50 times better by the medians, and 34 times with our worst run against its best.

#### Against earlier releases

Each pair was run in turns, on a VM whose host was busy. The tag and 0.2.0 were compared with `--ledger etcd`. The disk
measured slower before each of the tag's runs, which may flatter 0.2.0. The tag already had patches.

| | Turnaround p99, three runs | Close to publish | Acknowledgement p99 |
|---|---|---|---|
| This release | 32.4, 26.8 and 24.1 s | 0.6, 0.7 and 1.0 s | 28.0, 23.3 and 21.5 s |
| 0.2.0 | 26.5, 30.7 and 27.4 s | 0.7, 1.5 and 0.7 s | 22.9, 26.4 and 23.3 s |
| 0.2.0, against the tag | 23.5, 24.6 and 23.1 s | 1.9, 1.7 and 1.7 s | 19.0, 20.5 and 19.3 s |
| The tag `first-round` | 25.0, 31.3 and 33.7 s | 8.0, 6.0 and 6.1 s | 13.4, 20.0 and 23.8 s |

So on the stand-in this release cannot be told from 0.2.0.

#### The pilot

20 sites on one node, with `--preset pilot --rounds 6`. Five runs in turns: the median round of each, and its worst.

| | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| This release | 1.18 s (1.28) | 1.23 s (1.35) | 1.15 s (1.19) | 1.17 s (1.23) | 1.07 s (1.15) |
| 0.2.0 | 1.16 s (1.70) | 1.29 s (1.34) | 1.13 s (1.18) | 0.99 s (1.03) | 1.11 s (1.23) |
| The baseline | 0.97 s (1.04) | 1.01 s (1.05) | 0.87 s (0.92) | 0.86 s (0.95) | 0.82 s (0.90) |
| What this release's syncs need | 0.10 s | 0.11 s | 0.10 s | 0.11 s | 0.10 s |

### Everyday operations

Measured on release 0.1.0; creating, exporting and auditing the 135m model have since become 13 to 40% quicker.

Seconds: the median of three, with the worst in brackets, from `benchmarks/operations.py`. Three local nodes of two
threads each, on the SQLite ledger and reached through one URL, shared 8 cores of an AMD EPYC with the client. Other work
kept that machine's load average between 29 and 113 on 32 cores, which swamps small differences. Each round has three
new adapters of rank 32. Pulls and exports are checked against a float64 sum of two of the matrices.

| Model | Checkpoint | Trained |
|---|---|---|
| tiny | 0.2 MB | 8 matrices of 64 x 64 |
| 135m | 269 MB, the shapes of SmolLM2-135M | its 120 attention matrices |
| wide | 134 MB | 4 matrices of 4096 x 4096 |

| Operation | Through | tiny | tiny, TLS | 135m | 135m, TLS | wide | wide, TLS |
|---|---|---|---|---|---|---|---|
| Create a model | command | 1.1 (1.6) | 0.94 (1.1) | 3.7 (13.5) | 3.5 (3.9) | 1.5 (1.5) | 1.6 (1.6) |
| | Python | 0.26 (0.27) | 0.31 (0.36) | 2.7 (4.1) | 2.9 (3.1) | 0.69 (0.74) | 0.84 (1.3) |
| | *floor* | *<0.01* | *<0.01* | *0.19* | *0.23* | *0.11* | *0.20* |
| First pull | command | 0.76 (1.00) | 0.84 (0.89) | 1.6 (1.6) | 2.2 (2.4) | 1.5 (3.3) | 1.3 (1.5) |
| | Python | 0.12 (0.12) | 0.16 (0.21) | 0.85 (0.86) | 1.7 (2.0) | 0.69 (2.2) | 1.4 (1.5) |
| | HTTP | 0.07 (0.07) | 0.07 (0.10) | 0.73 (0.95) | 1.3 (1.6) | 0.59 (0.81) | 0.80 (0.83) |
| | *floor* | *<0.01* | *<0.01* | *0.12* | *0.29* | *0.11* | *0.16* |
| Pull one new version | command | 0.96 (0.98) | 0.97 (1.0) | 1.3 (1.4) | 1.8 (1.9) | 1.3 (2.7) | 1.3 (2.2) |
| | Python | 0.13 (0.21) | 0.22 (0.23) | 0.66 (0.95) | 1.1 (1.2) | 1.1 (5.5) | 0.57 (1.3) |
| | *floor* | *<0.01* | *<0.01* | *0.12* | *0.21* | *0.11* | *0.12* |
| Catch up three versions | command | 0.70 (0.85) | 0.92 (1.3) | 1.4 (1.6) | 2.3 (2.3) | 1.6 (1.7) | 1.3 (1.3) |
| | Python | 0.13 (0.16) | 0.33 (0.69) | 0.92 (1.1) | 1.3 (1.5) | 0.56 (0.91) | 0.58 (0.58) |
| | *floor* | *<0.01* | *<0.01* | *0.12* | *0.21* | *0.11* | *0.12* |
| Push | command | 0.76 (1.3) | 0.70 (0.78) | 0.49 (0.50) | 0.74 (0.74) | 0.85 (1.2) | 0.73 (0.91) |
| | Python | 0.04 (0.04) | 0.06 (0.11) | 0.10 (0.19) | 0.19 (0.19) | 0.06 (0.09) | 0.12 (0.26) |
| | HTTP | 0.05 (0.06) | 0.07 (0.08) | 0.10 (0.15) | 0.20 (0.23) | 0.07 (0.08) | 0.12 (0.16) |
| | *floor* | *<0.01* | *<0.01* | *0.01* | *0.02* | *<0.01* | *0.01* |
| Export | command | 0.94 (1.0) | 0.82 (0.83) | 1.4 (1.5) | 2.1 (2.6) | 2.2 (2.4) | 2.8 (3.3) |
| | Python | 0.07 (0.07) | 0.06 (0.10) | 0.79 (0.87) | 1.9 (2.1) | 1.6 (1.6) | 2.5 (2.7) |
| | *floor* | *<0.01* | *<0.01* | *0.12* | *0.51* | *0.26* | *0.78* |
| Audit | command | 1.00 (1.2) | 0.82 (1.2) | 2.5 (2.6) | 4.0 (4.2) | 6.9 (7.1) | 6.2 (6.5) |
| | Python | 0.13 (0.14) | 0.14 (0.16) | 1.8 (2.1) | 3.4 (3.7) | 5.4 (6.0) | 6.6 (7.6) |
| | *floor* | *<0.01* | *<0.01* | *0.15* | *0.66* | *0.58* | *1.7* |
| Status | command | 0.61 (0.77) | 0.48 (0.59) | 0.40 (0.42) | 0.42 (0.46) | 0.59 (0.72) | 0.49 (0.57) |
| | Python | 0.02 (0.29) | 0.02 (0.03) | 0.02 (0.05) | 0.02 (0.03) | 0.03 (0.08) | 0.04 (0.19) |

The floor is the longer of sending the bytes over one loopback connection while hashing them, and writing and syncing
one copy. It allows nothing for arithmetic, for further copies, or for an audit's reading of every copy from disk.
HTTP is `curl`: a multipart push, and `pull.tar` saved but not unpacked. It has no partial pull.

`exactmerge --help` takes 0.12 s (0.12) and `from exactmerge import Site` 0.76 s (0.84), where Python alone starts in 0.02 s.
The Python rows leave that import out.

## One step of the slowdown, by itself

`b02086f` began to measure every upload's norm and to make refusals final. With `bench --sites 200 --nodes 4 --pulls 0 --rounds 3` over loopback, in turns on an
idle machine, its parent took 5.2, 5.0 and 5.1 s, and it took 9.1, 7.6 and 7.6 s. The norm was then in numpy and has since become one native call, and we have
not measured again. So it is not shown that reviewing costs under 2% when it is off, and the work for each record at the gateway is the first place to look.
