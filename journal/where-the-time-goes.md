# Where the time goes

## The questions

One machine of 32 cores holds two national layers on three nodes, and its loopback and disk are far quicker than the target's. So these need separate machines:

1. With real training's moves, which part of a national round is longest, and are the machines busy in it or waiting? Ten layers on 16 servers are the smallest slice whose nodes face a crowd like the target's.
2. What do a pilot's disk of 125 MB/s and its 32 GiB cost? Every figure for a pilot so far had a fast disk, and memory for all its files.
3. What does the fold gain in both, beside 54fc1d94 on the same machines, and is every answer right? Its first run on 16 servers met faults that one machine had not shown, so those must be seen to be gone there.

## What was run

This is 0.8.0 under [the true load](true-load.md), before any of the speed work. Each column is one round, and every matrix was within 7e-8 by the probes.
The figures are those that `exactmerge bench` [now prints](../src/exactmerge/bench/README.md#where-the-time-goes).

- **National:** ten of the 62 layers, with all 5,000 sites, on 16 servers of 4 cores, by [the earlier command](national-slice.md#the-machines). The whole model needs about 1,460 cores, and was not run.
- **Pilot:** four of the 32 layers, with 8 real sites, on a server with an eighth of the target's: one core, 4 GiB, and a disk held to 15.6 MB/s. So its seconds stand for the whole model's.
  The whole needs 115 GB of free disk by its second round, and no machine that we had has that.

The machines were VMs on AMD EPYC, whose traffic goes through tunnels that use their cores. **Their hosts were crowded.** They took a seventh of the mean server's time, and two fifths from two of them.
The same slice took 183 s on quieter ones, with 0.7.0. We did not run that release here, so we cannot say how much of the difference is the code's. Compare only rounds of one cluster.

## The table

Seconds are from the end of training. Three figures in a cell are for half of the machines, 90% and the last.

| | National, short rounds | The next round, with a node lost at the close | Pilot, short rounds |
|---|---|---|---|
| **Ready p99** | **359** | **439** | **378** |
| **The limit** | **144** | **140** | **227** |
| Until the publish: the most of the sites' links, the wire, the disks and the products | **84**, 27, 2, 33 | **84**, 27, 2, 33 | 54, 1, **196**, 3 |
| After it: the more of the sites' links and the nodes' | **61**, 49 | **56**, 45 | **31**, 1 |
| Sites have their receipts | 90, 147, 188 | 104, 200, 276 | 58, 58, 59 |
| Nodes have their sums | 215, 229, 229 | 307, 320, 321 | 59 |
| Nodes have their results | 222, 232, 233 | 316, 325, 326 | 344 |
| Sites are ready | 332, 348, 478 | 416, 427, 552 | 376, 378, 378 |
| One upload: typical, slowest 1% | 85, 178 | 90, 226 | 58, 59 |
| One download: the same | 97, 123 | 88, 109 | 31, 32 |
| **Sites, until 90% are ready** | | | |
| Computing | 0% | 0% | 0% |
| Sending and receiving | 19% | 14% | 22% |
| Waiting for nodes to take or give bytes | 38% | 34% | 1% |
| Waiting for other sites' uploads | 30% | 39% | 0% |
| Waiting for the merge | 14% | 12% | **76%** |
| **The nodes' cores, until then** | | | |
| Computing | 40% | 39% | 14% |
| In the kernel, mostly for sockets and fresh pages | 20% | 19% | 4% |
| Waiting for the disk | 0% | 0% | **66%** |
| Taken by the host | 15% | 14% | 2% |
| Idle | 25% | 28% | 14% |
| A node's CPU s | 678 | 772 | 51 |
| A site's download, scaled to the whole model | 725 MB | 670 MB | 368 MB |

The limit counts each resource at the rate that it had just before the run, and lets them all work at once. The national sites that are ready last are the 31 on links of 25 Mbit/s.

## Why the last were last

**The national uploads waited for the nodes.** The last tenth needed 20 s on their links and waited 137 s; the others needed 16 and waited 68. They had 0.27 failed or cut attempts each, against 0.04.
So it was not their own work. In that phase the nodes' cores were 69% busy, 13% stolen and 18% idle. One server that the host left alone was sampled in the second round's uploads:

| Its cores | | Python's lock | |
|---|---|---|---|
| Products | 23% | Free | 29% |
| Idle | 21% | The event loop: requests, TLS and the ledger | 37% |
| The kernel | 21% | Checking records, over half of it for weight decay | 11% |
| Decoding and checking | 14% | Summing | 4% |
| Python | 9% | Other threads | 19% |
| The C library and TLS | 8% | | |

A lock that is held 71% of the time makes threads queue while cores idle. Those two things, the products and the lock, are what a node has to do less of.

**The national merge was late sums.** The median node's sums ended 27 s after the close, and the last one's 41 s. Its results then took only 4 to 7 s more.
The last node had no more stolen time than the others, and had used the same CPU. The two nodes that lost most to their host ended first, on a third less CPU.

**The national downloads had almost no tail, and were slow for all.** A site waited as long again as its link needed. A node sent 326 MB/s, where plain TCP gave 754,
with half of its cores busy and a third idle. Nodes were so late to answer each other that the status called up to five of them down.

**With a lost node** the merge took 5 s longer. The rest of that round's loss came before the fault: two nodes' disks of 25 GB filled up, and the last tenth of the uploads had 0.6 failed attempts each.
An empty node took the lost one's place in the last seconds of the downloads.

**The pilot has no tail. It is its disk.** The merge wrote 24 GB, scaled, and waited for the disk for 78% of its 285 s. The uploads and downloads ran within 8% of their links.
In the warm-up, those writes also kept the ledger's member on the same disk from answering, again and again. The merge recorded its results at a later try. A disk that is eight times slower stalls for eight times as long, so the target's may be spared.

A pilot's long round was stopped with 2 of its 28 matrices left, 306 s after its close. Its uploads had taken the same 58 s.

## What follows

- A pilot's machines are busy, with a write that no site needs. No tuning passes 227 s; [publishing before the dense work](fold.md) lowers the limit to about 60.
- The national nodes are busy too, in the uploads. Taking the patch off the clock can save most of the 125 s of downloads, but not the 233 s before them. On such machines those need fewer CPU seconds and less of the lock for each upload.

## A first look at the fold

The same 16 servers then ran the first commit that defers dense work, with synthetic sites only. The machines' time ran out before the report, so these are from the log, and ready and the check of exactness are missing.

| | 0.8.0 | With the fold |
|---|---|---|
| The last receipt | 188 s | 159 s |
| The publish | 233 s | 205 s |
| The last site has fetched ahead | | 361 s |

The merge was no shorter. Three things went wrong that had not shown on one machine:

- Four nodes failed more than once to record results and folds, because "the ledger kept changing under this request".
- Within 30 s of the publish, 15 nodes had no room on their disks of 25 GB, and some had none for 100 s. The uploads now stay until the fold has ended.
- Nodes summed shards again for their fold 23 times, though no node was lost.

Two earlier tries failed. In the first, a real site would not fetch ahead without 17.5 GB free, for about 4 GB of grids. In the second, the benchmark's 4,980 sites that had sat out the warm-up
fetched its whole grid beside their uploads. That was our mistake, and it showed a hard case: **only 538 uploads were in after 137 s**, against 4,700 without it. Nodes give a fetch ahead no lower priority than an upload.

The pilot's slice gave no figure. Four of its sites shared 16 GiB, each worked out 2 GB of changes ahead, and the kernel ended one.

## After the fold

The first three faults above [are mended](bugs/faults-of-a-wide-fold.md). A second cluster of the same sizes then ran 54fc1d94 and the fold, one after the other. Its hosts took about 5% of the servers' time during the uploads.
Each column is one round, and every matrix was within 8e-8 by the probes. The nodes' logs show no full disk, and no shard that was summed again for its fold.

### Ten national layers

The short rounds are of the commit that mended those faults, and the long one is of 16dd957b. The long one had no real sites, so it ends when the sites hold the bytes.

| | 54fc1d94, short | Short | The next, with a node lost at the close | Long |
|---|---|---|---|---|
| **Ready p99** | **230** | **157** | **160** | **177** to the last byte |
| The goal | | 125 | 140 | 160 |
| **The limit** | **144** | **97** | **98** | **116** |
| Until the publish: the most of the sites' links, the wire, the disks and the products | **84**, 22, 2, 30 | **84**, 18, 1, 30 | **84**, 18, 1, 30 | **84**, 19, 1, 30 |
| After it: the more of the sites' links and the nodes' | **61**, 36 | **14**, 8 | **14**, 8 | **32**, 19 |
| Uploads, merge, downloads, decoding | 113, 37, 79, 1 | 115, 12, 24, 6 | 108, 29, 23, 0 | 97, 22, 57 |
| Sites have their receipts | 64, ?, 116 | 54, 81, 117 | 51, 81, 109 | 48, 79, 98 |
| Nodes have their sums | 136, 142, 148 | 116, 126, 127 | 128, 135, 135 | 106, 117, 118 |
| Nodes have their results | 141, 145, 150 | 120, 126, 127 | 133, 136, 136 | 112, 119, 120 |
| Sites are ready | 215, ?, ? | 145, 148, 184 | 154, 156, 193 | 160, 166, 249 |
| The fold has ended, and the last fetch ahead | | 162, 242 | 175, 253 | 188, 441 |
| One upload: typical, slowest 1% | 64, 109 | 54, 112 | 50, 104 | 48, 93 |
| One download: the same | | 15, 22 | 16, 21 | 40, 53 |
| **Sites, until 90% are ready** | | | | |
| Computing | | 3% | 1% | 0% |
| Sending and receiving | | 20% | 17% | 25% |
| Waiting for nodes to take or give bytes | | 26% | 24% | 30% |
| Waiting for other sites' uploads | | **44%** | **39%** | **31%** |
| Waiting for the merge | | 8% | 19% | 14% |
| **The nodes' cores, until then** | | | | |
| Computing | | 42% | 45% | 43% |
| In the kernel | | 22% | 22% | 23% |
| Waiting for the disk | | 0% | 0% | 0% |
| Taken by the host | | 4% | 6% | 7% |
| Idle | | 32% | 27% | 27% |
| A node's CPU s: on the clock, in all | 416 | 313, 397 | 340, 440 | 364, 639 |
| A site's MB, scaled to the whole model: the same | 725 | 165, 756 | 165, 694 | 383, 2,846 |

The release's benchmark does not record the cells that are empty or have a question mark. The sites that are ready last are again those on links of 25 Mbit/s.

The fold saves 25 s of the merge and 55 s of the downloads. **The uploads gained nothing that one round can show:** 97 to 115 s in four rounds, against 113 s.

### An eighth of the pilot

The disk was held to 15.6 MB/s. With the fold, that was done only for the timed round, which is the third, to save the machines' time. The release's is its second. Short and long rounds had a server each.

| | 54fc1d94, short | Short | 54fc1d94, long | Long |
|---|---|---|---|---|
| **Ready p99** | **366** | **66.9** | **495** | **81.7** |
| The goal | | 70 | | 85 |
| **The limit** | **226** | **56.9** | **321** | **68.3** |
| Uploads, merge, downloads, decoding | 58, 275, 32, 1 | 58.3, 5.3, 3.2, 0.1 | 55, 339, 100, 1 | 58.3, 7.3, 14.7, 1.4 |
| Sites are ready | 366, ?, 366 | 66.9, 66.9, 66.9 | 495, ?, 495 | 81.2, 81.7, 81.7 |
| Sites: on their links, waiting for the merge | | 85%, 8% | | 84%, 9% |
| The node's core: busy, waiting for the disk, idle | | 18%, 16%, 64% | | 21%, 25%, 54% |
| A site's MB, scaled: on the clock, in all | 368 | 34, 368 | 1,168 | 170, 1,296 |
| The fold has ended | | **578** | | Not by 533 |

There is no tail, and the sites' uplinks are now the pilot's clock. The long round's disk was set free at 533 s, with 15 shards left to fold, so that the run would end within its time limit.
The ledger's member on the same disk never stopped answering during a fold. The release's node logged over 200 such failures in each run. The benchmark's own reads for its check still caused one.

## What stands in the way

**The national uploads, by 14 to 31 s.** They have the longest tail: 90% are in at 80 s. The last are not the sites with most to send. In the short round, the 184 whose links need over 60 s waited only 5 to 9 s more, as their checks go first.
The last were uploads of 8 to 16 MB, which need 20 to 40 s on their links and waited for longer than that.

Our guess was that slow streams filled the window, because a node had never seen its link's peak. One round with that test loosened, and a line logged at each tick, showed the guess wrong: the test already let nearly all of them out of the window.
The log showed the opposite fault. These are means over the first 80 s:

| Nodes | Uploads under way | Ticks in which checks waited for a core |
|---|---|---|
| The three fullest | 319 to 328 | 94% |
| The three emptiest | 56 to 61 | 3 to 27% |

A node goes on admitting slow streams while its cores are the limit, and the probes of the one that we looked at were 0.4 to 1.1 s late. So uploads crowd where they move slowest, while the cluster's cores are 23% idle.
The next thing to try is to let slow streams leave the window only while the cores keep up, so that the rest go to other nodes. We did not run it. The lock was held in two thirds of one node's samples, and in those mostly by the event loop.

**The national merge, by 12 to 22 s.** It is still late sums. In the short round, half of the nodes had theirs within 1 s of the close, and three needed 10 s more. A lost node's sums are made again from the start, which took 20 to 27 s.

**The national downloads, by 10 to 25 s.** A node sends 410 to 500 MB/s, where plain TCP gave 1,026, with a third of its cores idle.

**The pilot's fold takes 514 s on the target's disk,** where the release's merge took 275. With an eighth of 32 GiB it must read the base and the last residual as well as write. Rounds of under ten minutes would wait for it.
The fold took 30 s in the round before, on a free disk.

## What is open

- **Sites that fetch ahead during the rush still slow the uploads.** On one machine, 1,000 uploads to a node of one core took 19 s, and 78 s while every site fetched a whole grid of 42 MB on one connection.
  Refusing such requests while uploads are queued gave 78 s again, and refusing them while any upload is under way gave 92 s. Neither was kept. The load's own processes were a limit in those runs, so they do not show where the uploads waited.
  It takes a round with no pause, or thousands of sites that return at once.
- **In both long rounds, two nodes were counted as down for a moment,** about 30 s after the publish, in the downloads. Their logs say nothing of it. No work was lost, but `status` said that the fold was stuck. We did not trace it.
- **A real site of ten layers would not fetch a long round's fold ahead on a disk of 24 GB.** It wanted 8.8 GB and had 7.0. The first long round ended with that error, after a publish at 131 s and before its check.
- **Not run:** the release's long national round, the pilot with 24 sites, the whole pilot, which needs 115 GB of disk, and the whole national model, of which a real site needs 51 GB of memory.

The pilot was later [run whole](whole-pilot.md), with its node's folder in memory. It took 90 s, so the slice's 67 s do not stand for it.

## After the nodes' work was evened out

One question is left for 16 servers: what do [the changes to the uploads and downloads](evening-out.md) and [the checks in workers](checks-in-workers.md) gain together in ten layers, beside 0.9.0 on the same machines?

A third cluster of the same sizes ran them, on AMD EPYC with VNNI. Each column is one round, after a warm-up of its own. Every matrix was within 6e-8 by the probes.

- **A** has the new order of checks, sending on, the quicker downloads and the checks in workers.
- **B** also sent uploads on by the whole backlog, which was dropped, and has the stricter weights. Four of its pushes gave up and were repeated.
- **The lost node** is today's code, in which an upload's second try goes first.

| | 0.9.0, short | A, short | B, short | A node lost at the close |
|---|---|---|---|---|
| **Ready p99** | **161** | **136** | **145** | **160** |
| The goal | | 125 | 125 | 140 |
| **The limit** | **97** | **97** | **97** | **97** |
| Until the publish: the most of the sites' links, the wire, the disks and the products | **84**, 21, 1, 32 | The same | The same | The same |
| After it: the more of the sites' links and the nodes' | **14**, 9 | The same | The same | The same |
| Uploads, merge, downloads, decoding | 105, 32, 22, 2 | 88, 21, 22, 5 | 96, 21, 26, 3 | 105, 29, 25, 2 |
| Sites have their receipts | 50, 76, 105 | 46, 67, 88 | 51, 82, 96 | 46, 77, 105 |
| Nodes have their sums, with repeats | 113, 132, 136 | 103, 108, 109 | 110, 115, 116 | 126, 129, 133 |
| Nodes have their results | 118, 136, 137 | 103, 109, 109 | 110, 116, 116 | 129, 131, 134 |
| Sites are ready: half, 90% | 157, 158 | 131, 131 | 134, 135 | 151, 153 |
| The fold has ended | 171 | 175 | 151 | 170 |
| One upload: typical, slowest 1% | 50, 87 | 46, 82 | 50, 89 | 45, 91 |
| One download: the same | 15, 20 | 15, 20 | 15, 23 | 15, 22 |
| **Sites, until 90% are ready** | | | | |
| Computing | 3% | 4% | 3% | 2% |
| Sending and receiving | 17% | 21% | 20% | 18% |
| Waiting for nodes to take or give bytes | 24% | 23% | 28% | 21% |
| Waiting for other sites' uploads | **37%** | **35%** | **33%** | **40%** |
| Waiting for the merge | 20% | 17% | 15% | 19% |
| **The nodes' cores, until then** | | | | |
| Computing | 39% | 46% | 45% | 44% |
| In the kernel | 21% | 24% | 24% | 24% |
| Taken by the host | 7% | 6% | 8% | 9% |
| Idle | 33% | 23% | 22% | 23% |
| A node's CPU s until the publish, for which the goal is 240 | 273 | 263 | 273 | 304 |
| GB on the clock: to sites, between zones | | 135, 73 | 135, 78 | 135, 89 |

0.9.0's sites fetched nothing ahead, to save the machines' time. A third round of A, with a node lost, took 159 s, but one disk was full in it.

**All three goals are missed, and today's code has no short round of its own.** The machines' time ran out.

### The long round got slower

It closed at 109 s and was published at 129. Its sites then held the bytes at about 220 to 235 s, where the earlier cluster had taken 177. Those times are from the load's connections, since the run gave no report and **no check**.
That was our mistake: we had skipped the fetch ahead, so a site of the warm-up was still fetching a whole grid when we had to stop.

The delay was the product's. Two of the 70 matrices were not deferred, and their 14 tiles had no patch, so every site took their whole grids. That made 162 MB on the clock in place of 62. All had been deferred on 0.9.0. Their heads had no basis for a spill.
By the code, a node makes none if it has summed a head without any of its tiles, as a repeat or an heir may. That is as old as the fold, but heads now count for more in the assignment, which leaves one alone more often.
We have not reproduced it. Keeping each head with its first tile should mend it.

### What stands in the way now

- **The nodes' cores.** They are 82 to 84% busy or stolen in the uploads. A node's 263 CPU s, with the tunnel's and the host's share, fill four cores for about 90 s by themselves.
- **Late sums, by about 15 s.** The sums ended up to 20 s apart, and the cores were 37 to 39% idle in the merge. A node that loses time to its host still has all its sums to make, and a repeat takes 15 s.
- **A few late uploads.** In both rounds of today's code, the last two to five came after 103 s, though 97% or more were in by 85. The one that we looked at needed 20 s on its link, so it had begun again late.
  Second tries that go first may hold such uploads back. A rule that moves no upload near the round's end is the next thing to try.
- **The slowest hundredth of the downloads, by 6 to 9 s.** The typical site is within 1 s of its link, and a node sends 700 to 1,000 MB/s while there is demand, where plain TCP gave 942.

## With heads kept beside a tile

The last long round had no check, and two of its matrices were not deferred. Only many nodes make repeats like those. Is a long round on 16 servers exact, and wholly deferred, now that a head goes with its first tile?

A fourth cluster ran one, on more crowded hosts: two nodes lost a quarter or more of their cores in the warm-up, and one stood aside as slow. The uploads ended at 131 s, and the version was published at 226 s, after many repeats.

- **69 of the 70 matrices were deferred.** For the other, the logs show a node that repeated the first tile, and 12 s later the head, in another job. That case [is now mended too](evening-out.md#heads-that-were-summed-without-a-tile).
- **Again there was no check and no report.** We had left the real sites in, and one stopped for want of disk, as in an earlier long round. Give a long round `--pulls 0` on disks of 25 GB.
- **Repeats are slow to rescue a round on such hosts.** Each begins one to three shards, and takes 15 to 20 s over them. The merge took 95 s.

The same machines then ran a long round with that case mended, and with no real site. **All 70 matrices were deferred, and within 7.2e-8 by the probes. Turnaround p99 was 269 s,** for a goal of 160.

| | Seconds from the end of training |
|---|---|
| The limit | 112: the sites' links need 84 up and 28 down. The products need 36 |
| Uploads, merge, downloads | 141, 83, 45 |
| Sites have their receipts: half, 90%, the last | 55, 93, 142 |
| Nodes have their sums | 199, 222, 224 |
| Sites hold the bytes | 256, 262, 339 |
| The fold has ended; the last fetch ahead | 291; 483 |
| Sites, until 90% hold the bytes | 14% on their links. They wait 20% for nodes, 33% for other sites and 32% for the merge |
| The nodes' cores, until then | 50% computing, 21% in the kernel, 10% taken by the host, 18% idle |
| A node's CPU s on the clock | 632 |
| A site's MB for ten layers: on the clock, in all | 55, 290 |

The last nodes were mostly those that their hosts held back, by up to 292 core-seconds. A node's 632 CPU s are far more than the 364 of 0.9.0's long round, on other machines.
0.9.0 did not run on these, so **we cannot tell how much of that is the hosts and the repeats, and how much is a regression.** That comparison is the next thing to run.

## Beside 0.9.0 on the same machines

Two questions need 16 servers again, since only many nodes on separate hosts repeat each other's shards as those did.

1. Is a long round slower than on 0.9.0, and how much of a node's CPU goes to repeats?
2. What keeps a short round's last uploads and last sums?

Each has a slice of its own, on which 0.9.0 and 0.10.0 take turns. Every node logs its threads' CPU and its jobs' progress every two seconds.

The servers were AMD EPYC of the Zen 5 family, to judge by their having both kinds of VNNI, and their hosts took 8 to 11% of the cores. There were no real sites, so the figure is turnaround. Each column is one round, and every matrix was within 8e-8 by the probes.

| | 0.9.0, long | 0.10.0, long | 0.9.0, short | 0.10.0, short |
|---|---|---|---|---|
| **Turnaround p99** | **219** | **170** | **162** | **152** |
| Uploads, merge, downloads | 157, 12, 50 | 127, 8, 36 | 129, 11, 22 | 103, 19, 29 |
| Sites have their receipts: half, 90% | 57, 93 | 46, 76 | 55, 88 | 47, 78 |
| A node's CPU s: on the clock, until the publish | 398, 320 | 344, 289 | 327, 290 | 312, 268 |
| Of those, sums | 138 | 134 | 134 | 126 |
| Checks | 58 | 55 | 53 | 54 |
| The event loop | 52 | 42 | 44 | 38 |
| Sockets and TLS | 37 | 28 | 32 | 26 |
| The disk | 25 | 21 | 23 | 20 |

**There was no regression.** Repeats were about a tenth of the sums. The rounds waited for [a few late uploads](last-uploads.md), which has the causes and the changes. With the first two of those changes, the same machines gave these:

| | Short | Short | A node lost at the close | The same |
|---|---|---|---|---|
| Changes | The order of second tries | And the shared asking | The order | Both |
| **Turnaround p99** | **142** | **142** | **149** | **151** |
| Uploads, merge, downloads | 113, 7, 23 | 97, 24, 21 | 91, 37, 21 | 91, 38, 22 |

The second column ran on the long rounds' slice. In it and the last, three quarters of the servers tried [other settings](last-uploads.md#what-gained-nothing).

### The processor decides

One more question was whether the sums end closer together if a node also sends uploads on by its whole backlog. The next cluster could not answer it, but it explained the 632 CPU s.
Its servers had the same name and AVX-512 VNNI too, and were of the Zen 4 family, whose vector units are half as wide. Their sums took 240 to 260 CPU s, and all the rest about half as long again as before.
Two short rounds took **202 and 219 s**, with 491 and 530 CPU s on the clock and merges of 71 and 77 s. The slow long round above looked just like that, though we did not note its processors' family.

## With the last uploads mended

What do short rounds, a lost node and a long round take now, with real sites and beside 54fc1d94 on the same machines? Again one slice runs the short rounds and another the long one.

This is ea2f3d22. The servers were Zen 4 again, and their hosts took 9 to 10% of the cores. Each column is one round, and every matrix was within 8e-8 by the probes. Today's code ran first on each slice.
The long rounds had no real sites, so they end when the sites hold the bytes.

| | 54fc1d94, short | Short | The next, with a node lost at the close | 0.10.0, long | Long |
|---|---|---|---|---|---|
| **Ready p99** | **410** | **228** | **235** | **271** | **302** |
| The goal | | 125 | 140 | | 160 |
| **The limit** | **144** | **97** | **97** | **113** | **113** |
| Uploads, merge, downloads, decoding | 250, 31, 128, 1 | 115, 85, 24, 4 | 155, 52, 28, 0 | 138, 85, 49 | 121, 118, 63 |
| Sites have their receipts: half, 90%, the last | 90, ?, 250 | 79, 99, 116 | 61, 95, 155 | 59, 98, 149 | 84, 104, 121 |
| Nodes have their sums, with repeats | 251, ?, 269 | 174, 196, 199 | 181, 195, 205 | 190, 218, 221 | 202, 233, 237 |
| Sites are ready: half, 90% | 378, ? | 221, 225 | 225, 229 | 259, 265 | 275, 283 |
| The fold has ended | | 262 | 255 | 297 | 319 |
| **Sites, until 90% are ready** | | | | | |
| Computing, sending and receiving | | 15% | 12% | 14% | 14% |
| Waiting for nodes to take or give bytes | | 26% | 23% | 22% | 26% |
| Waiting for other sites' uploads | | 21% | **42%** | 30% | 18% |
| Waiting for the merge | | **38%** | 23% | **33%** | **43%** |
| **The nodes' cores, until then** | | | | | |
| Computing; in the kernel | | 50%; 21% | 49%; 19% | 50%; 22% | 49%; 22% |
| Idle | | 18% | 22% | 18% | 18% |
| A node's CPU s on the clock | 748 | 527 | 531 | 631 | 678 |
| Until the publish, for which the goal is 240; of those, sums | | 485; 265 | 478; 265 | 550; 289 | 577; 308 |
| GB between zones: on the clock, in all | | 97, 157 | 92, 121 | 106, 176 | 116, 154 |
| Pushes that gave up and were repeated | 197 | 2 | 6 | 48 | 5 |

The load's processes were a limit for 54fc1d94, and two of its servers lost about half of their cores. On quicker machines it took 230 s.

**0.10.0's long round took 271 s and 631 CPU s here, and 170 s and 344 on Zen 5.** So the earlier 269 s and 632 were the processor's.

**Today's long round was 31 s slower than 0.10.0's on the same machines.** It closed 17 s sooner, and was published 16 s later. Its last 50 s went into the sums of a node that had stepped aside at 188 s; in the other round one did so too.
The other 15 s were in the downloads, where 119 of the last 150 sites were on one machine of the load. But a node also used 5% more CPU, and nodes now give up their early repeats, which may leave a slow one with more.
We had no time for a second pair, so **a regression on slow servers is not ruled out.** That rule has since been taken out, and no national round has run without it.

The round with a lost node closed 49 s late, for one upload. Its link needs 84 s, it was cut at 58 s, and it began again from nothing. One disk was full then, and such nodes delete starts, but we have not shown that this was the cause.
The other nodes caught up meanwhile, so that round does not show what the loss costs. On Zen 5 its merge took 37 to 38 s.

### What stands in the way

- **The nodes' cores.** On Zen 4 a node's 485 CPU s fill its four cores for 121 s, before the tunnel's and the host's share. No order of the work can meet 125 s there, and the target would need Zen 5, AMX or more nodes.
  On Zen 5 they fill them for 67 s, and the cores are still 15 to 20% idle with work waiting. [Six changes of settings](last-uploads.md#what-gained-nothing) did not use that time.
- **Late sums.** On Zen 5 the uploads now close at 91 to 97 s, for a floor of 84. The first nodes have their sums within 5 s of that, and the last 20 s later. [Idle nodes help too late](last-uploads.md#what-to-try-next).
- **A lost node's sums,** which take most heirs 15 to 25 s, and one that is itself behind 35.
- **The slowest hundredth of the downloads, by 6 to 9 s** in short rounds. Most of those sites are on a few machines of the load, so real sites may not have that tail.
- **The bytes between zones are not halved.** [Nine tenths are copies](evening-out.md#bytes-between-zones) that must leave their zone.
- **A few pushes still give up** on slow servers, after about 60 s without progress. We did not trace them.
