# The full size, on separate machines

Servers and load machines are VMs of 4 cores. Their traffic goes through tunnels, which took about 1.2 of a server's
cores in a rush, and their processors differ by up to a factor of two. Each row below is one round. This is the work up to
release 0.3.0; [the round on clinic links](links.md) follows it.

## Eight servers, each at its full-size load

2,000 sites and 28 matrices of 4096 x 4096. The floor was 55 to 57 s.

| | Turnaround p99 | To publish | Close to publish | Downloads | CPU of the busiest node |
|---|---|---|---|---|---|
| Load machines of 2 cores | 114 s | 54 s | 15.6 s | 61 s | 157 s |
| Load machines of 4 cores | 100 s | 62 s | 13.6 s | 38 s | 175 s |
| And a small page cache, and more reading ahead | 100 s | 53 s | 5.6 s | 47 s | 146 s |

- We blamed the servers for the first row's downloads. They were 43% idle; the load machines had no idle time at all.
- In the second row, 39% of a node's CPU went to getting fresh pages for the page cache. These VMs hand free memory
  back to their host, so each new page is a fault there. Writing 1.6 GB cost 3.75 CPU s a GB, and 0.68 if each file was
  dropped from the cache once synced. So a node now keeps only its newest 1 GiB of blobs cached. The price is that a
  merger which falls further behind reads from the disk. We did not measure that on a slow one.
- In the third row the ledger lost its leader for about 15 s of the downloads. Its members shared the servers' full
  links, with 1,000 connections each. The runs below give it hosts of its own.
- A server's TCP ran out of memory with that many downloads, so a socket now holds at most 256 KiB unsent.

## Sixty-four servers

All 128 machines together got only 326 MB/s each, and 263 MB/s one way, where 16 had got 415 and 626. So the floor is 102 s.

| Change | Turnaround p99 | To publish | Acknowledgement p50, p99 | GB into a node | Busiest node |
|---|---|---|---|---|---|
| None | 164 s | 98 s | 26, 68 s | 14.5 | 1.21x |
| Third copies wait for the whole cluster; short queues; second copies look for room | 155 s | 87 s | 26, 72 s | 12.8 | 1.22x |
| A turn is judged over 2 s | 141 s | 70 s | 23, 58 s | 12.7 | 1.17x |
| The largest uploads go first | 137 s | 66 s | 35, 54 s | 12.8 | 1.15x |

**Third copies.** A node that had ended its own share found itself quiet, and pulled spare copies from the very nodes
that were holding the round up.

**Turns.** We expected short queues to move the last uploads from slow nodes to idle ones. They did the opposite. A trace
showed uploads that began in the first 5 s and ended after 70 s, with up to 48 taken by one slow node and 8 by a fast
one. An upload lost its turn for good as soon as one read of 2 MiB was slow, and among its 58 reads one always was. Each
that was let in slowed the others, so slow nodes took everything while fast ones, which kept to their turns, said "busy".
On one machine this had been hidden by a test of whether the event loop was busy, which moving TLS off the loop had
undone. A busy node now compares 2 s of an upload with its transfers from peers, which slow down in step with it.

**Order.** The last uploads to end had then begun at 20 to 45 s and taken 20 to 40 s, which only the largest do. Putting
those first trades the median acknowledgement for the tail. Sites wait for the publish in any case.

That left 137, 136 and 134 s, or 1.31 to 1.34 times the floor, as release 0.2.0. Downloads ran at 1.05 to 1.09 times their
floor, and the miss was all before the publish, 67 s against 37 s. A paused node added 11 s, a slow disk 11, the loss of etcd's
leader 7, and a lost node 8 at the peak or 21 just after the close. The dense base took 6.9 times as long at the floors, and 10
times scaled up from 64 sites.

## Before the publish

The floor's rate is measured with the cores free for the tunnels. In a rush they also do TLS, hashing, the disk and the
products. On four VMs with 1,000 sites, a node's time was 22% products, 19% tunnel, 17% kernel, 8% Python, 6% TLS and 19% idle.

| Tried on those | Outcome |
|---|---|
| [A packed residual](packed-residual.md) | Shipped: about 1.5 s off the time after the close |
| Products at a lower priority than the links | Shipped: the close came at 21.3 to 22.3 s instead of 23.5, and the publish 0.4 s longer after it |
| Waking a reader only for larger reads (`SO_RCVLOWAT`) | No gain |
| CUBIC in place of BBR | 26.5 s against 26.3 |
| Batches of 512 or 1,024 components | No gain |
| 24 places for uploads instead of 12 | 24.6 s against 26.3, one run each. Not shipped: four nodes get only small uploads, and at full size it was letting in too many that had hurt. |

Namespaces whose links differed by 35% either way then showed what even machines hide. The slow nodes took the most uploads,
66 against 20, because they judged every stream to be held back by its own link. Their merges fell behind, and the publish came
10 to 22 s after the close. Only its owner can read a matrix's slices, while any node can take an upload. So a node now gives
up places for uploads as its merge falls behind, and the shares came out even.

## Sixty-four servers, on faster links

The next cluster got 522 and 710 MB/s, so its floor was 46 s. It took 74, 78 and 85 s. **That is quicker, and further from the
floor**: 1.62 to 1.84 times. We had expected about 1.27. We did not run 0.2.0 on these machines, so the two sets of figures do not
show how much the changes gained. The earlier ratio owed much to slow links, behind which stragglers had time to catch up.

Each machine's counters, read every 2 s, divide the round of 78 s like this:

| Seconds | What happened | Floor |
|---|---|---|
| 0 to 29 | 97% of the uploads were accepted. Nodes took in 330 to 420 MB/s, with 0.7 of 4 cores idle. | 21 |
| 29 to 36 | Most nodes were idle. Two or three were still flat out, and the last uploads, mostly of 235 and 470 MB, came in. | |
| 36 to 44 | The others had their results by 40 s. The slowest node, with three matrices, read slices until then. | 1 |
| 44 to 68 | Sites downloaded, at about 690 MB/s a node with half its cores idle. The median load machine ended. | 23.5 |
| 68 to 78 | The slowest load machine went on at 490 MB/s. In later rounds another got 360 MB/s, and took 45 s. | |

- The slowest node measured 244 MB/s and 408 GFLOPS, under half the mean. That is not slow enough to step aside, which takes moving
  under a quarter of what the others do. Its own slices take it most of the round.
- Giving up places comes too late for it. The largest uploads go first, so it has taken its share of them before any merge can
  be behind. It would have to know its speed from the round before, and be dealt fewer matrices and places. That is the
  next thing to build, and could save up to 10 s. Eight nodes cannot show it, since their uploads are small and their machines were even.
- The last row is the benchmark's, not the cluster's: real sites do not share a machine with 30 others. We report it as measured.
- Without both kinds of straggler the round would take about 57 s, which is the goal. So even then there is no room to spare.

## A slow link

At full size a node with a tenth of its link added 75 s, where the emulation had shown 7 s. It found itself slow after
10 s. But stepping aside went through the ledger, and its full link carried neither its own write nor the news of it. So
it went on taking uploads and reading slices, which kept the link full. It now acts on its own verdict at once. With that
change on the slow node, the fault added 31 s, on a cluster that had lost two other nodes by then.

Namespaces showed the rest. Every merger reads its slices in the ledger's order, so one crawling holder held them all up. A read
that takes four times the usual now goes to the other holder, a large copy that is far behind gets one rival, and an upload that
waits for its copy leaves a node that steps aside. At full size the fault then added 7 s, and nothing before the publish. By chance
it hit one of the three slow nodes, whose stepping aside may have helped the round, so take that as a best case. On 12 uneven
namespaces it added 8 s.

"The usual" is the last 64 reads, however old. So the quick reads that end one round can condemn the first of a rush: 31 of 32
in a mock, each after a second. We tried counting only the last 10 s, and took that back. Rounds with few reads then had nothing
to compare with, and a holder at 40 Mbit/s took their time from close to publish from 9 s to 22 and 34 s.

## Faults that the emulation showed first

Six nodes in network namespaces, behind 200 MB/s links, with a healthy round of 34 s.

| Fault | Added at first | Cause | Mend |
|---|---|---|---|
| A disk at 20 MB/s | 19.5 s | It was noticed after 18 s. Its syncs gave no sample until they ended, and it still wrote nearly a quarter of what the others did. Then it kept the uploads that were waiting on it. | Syncs under way count as samples, the rule for disks is looser in total and stricter in speed, and a node that steps aside sends its uploads elsewhere. Not measured again there; at full size a slow disk added 11 s. |
| A node paused at the close | 20.5 s | Each site found the node by silence, and again once its penalty had run out. | The answer about the newest version names the nodes that are down. It then added 11.0 s. |

Our first looser rule applied to links too, and made a healthy node step aside at the end of a rush of downloads. Two more
did so under the old rules, on a disk's hiccup and on a peak that socket buffers had inflated. Each such mistake is
costly, since only a quarter of the nodes may step aside, and the truly slow one then could not.

## The figures of release 0.3.0

### The full size

2,000 sites and 224 matrices of 4096 x 4096, with TLS: 235 GB up and 1.1 TB down, in versions of 535 MB. There were 64
nodes and 64 load machines, each a VM of 4 AMD EPYC cores and 16 GiB, and 3 ledger hosts of 2 cores. Their network is
tunnelled, which takes about a core of each. With all at work, a node got 522 MB/s both ways at once and 710 MB/s
towards the sites. It synced 5.9 GB/s and multiplied at 890 GFLOPS. Those are means: the slowest node had under half the
link and the arithmetic. Such VMs have also given links of about half that speed on another day, so read a time beside its floor.

    exactmerge bench --url URLS --part I/64 --coordinator HOST:7100 --floors floors.json \
        --preset full --model full --rounds 3 --pulls 0 --processes 3

| A rush | Round 3 | Round 4 | Round 5 | Floor |
|---|---|---|---|---|
| **Turnaround p99** | **74 s** | **78 s** | **85 s** | 46 s |
| Times its floor; the goal is 1.25 | 1.62 | 1.69 | 1.84 | |
| Turnaround p50 | 66 s | 67 s | 66 s | |
| Until the publish | 42 s | 44 s | 42 s | 22 s |
| After it | 32 s | 34 s | 43 s | 23.5 s |
| After it, on the median load machine | 24.5 s | 24.6 s | 24.5 s | 23.5 s |
| Acknowledgement p99 | 31 s | 30 s | 30 s | |
| Close to publish | 8.1 s | 7.2 s | 6.6 s | |
| The busiest node's bytes, over the mean | 1.09 | 1.10 | 1.09 | |
| Ledger writes | 8,967 | 9,725 | 9,153 | |

The slowest machines on both sides make most of the gap. Three slow nodes hold the publish back by about 10 s. A load
machine plays 31 sites, which is over 1% of them, so the slowest one sets the p99 of the downloads.
[The journal](full-size.md) has the trace.

Sending the dense base instead would take at least 358 s at those rates, which is 4.2 to 4.8 times as long.

No node's memory passed 4.1 GB in 11 rounds, with the faults below. Each ledger member averaged up to a quarter of a core
and held about 100 MB, with a database of 5 MB. The model kept no uploads after the publish, so they needed no third copy.

| A spread, with `--arrivals spread --spread 180s` | Round 2 | Floor |
|---|---|---|
| Turnaround p99 | 40 s | 24 s |
| Close to publish; the goal is 5 s | 3.5 s | 1.2 s |

#### With a fault

One rush each, in this order, against the healthy medians of 78 s and 42 s. The goal is at most 15 s added. Healthy rounds
differ by 11 s, mostly in their downloads, so the time until the publish says more. The destroyed machines were not replaced.

| Fault | Turnaround p99 | Added | Until the publish |
|---|---|---|---|
| A node stops 0.2 s after the close, and its VM is destroyed | 88 s | 10 s | 46 s |
| One of the three slow nodes has a tenth of the mean link, from 10 s in | 85 s | 7 s | 42 s |
| A node is paused from 17 s in | 80 s | 3 s | 38 s |
| A node's disk is held to 100 MiB/s | 83 s | 6 s | 39 s |
| The VM of etcd's leader is destroyed 17 s in | 82 s | 5 s | 41 s |
| Another node's VM is destroyed 17 s in | 81 s | 4 s | 42 s |

All these rounds passed the benchmark's checks, and their 60,000 calls passed
[those rules of the history checker](../src/exactmerge/bench/README.md#the-checks) that a benchmark's records allow.

#### Other sizes on such VMs

| Eight nodes at the same load each: `--matrices 28` | Round 2 | Round 3 | Round 4 | Floor |
|---|---|---|---|---|
| Turnaround p99 | 58 s | 51 s | 55 s | 35 s |
| Until the publish | 30 s | 28 s | 29 s | 18 s |
| Close to publish | 2.0 s | 2.2 s | 2.2 s | |

By the medians, 64 nodes take 1.40 times as long as 8, and the goal is 1.25. The 8 had faster links, 661 and 960 MB/s, which
accounts for 1.31 of that. On them the dense base takes 266 s at the floors, and 461 s scaled up from 256 sites that did
fetch it (`--dense 256`).

With `--preset stand-in --sites 100 --seed 1 --ordered --rounds 3`, clusters of 3 and of 64 VMs made the same bytes in each round.

The stand-in with `--sites 10000` took 30 s on 62 nodes, or 3.2 times its floor, in one round on release 0.2.0 with links of
326 and 263 MB/s. Close to publish was 5.9 s. The ledger took 16,400 writes, about 540 a second.

### On a clinic's link

Real `exactmerge push` and `pull` commands against one node with TLS and etcd. Each site is a network namespace behind
100 Mbit/s down, 20 Mbit/s up, 50 ms round trips and 1,500-byte packets, with CUBIC. Shares count payload, so TCP's
ceiling is 95.6%. The node's data was in memory.

| Rank | Push at full size: median, worst of four | Share of the link | Publish to ready, 224 matrices (462 MB), one pull | Share of the link |
|---|---|---|---|---|
| 4 | 29 MB in 13.8 s, 14.0 s | 85%, 84% | 42.7 s | 87% |
| 16 | 117 MB in 50.7 s, 50.9 s | 93%, 92% | 42.5 s | 87% |
| 64 | 470 MB in 199 s, 199 s | 94%, 94% | 43.2 s | 86% |

Pushes include the command's start-up, and go to a model of thinner matrices whose factors have the full model's size.
The pulls are of version 1, one site at a time. A later version has about 550 MB, which at that rate would take 8 s more.

A 470 MB upload on 10 Mbit/s, with the link dead for 20 s halfway, took 421 and 423 s in two runs. It resumed on a new
connection, and the link carried under 1% more than the upload. Another site's first pull of 462 MB from that node took
3.5 to 4.1 s meanwhile and 2.9 to 3.9 s just after. Its push of 117 MB took 1.4 to 1.7 s and 0.9 to 1.6 s.

    benchmarks/clinic_link.sh DIR pushes
    NODE_DIR=/dev/shm/node benchmarks/clinic_link.sh DIR pulls --matrices 224 --repeats 1 --ranks 16
