# The brief's own size

## The questions

The brief's job is 2,000 sites, 224 matrices of 4096 x 4096 and 64 nodes. One machine cannot hold it, and the slow machines that hold its rounds are those of real hosts. So these need 64 servers:

1. What did the safety of 0.11.0 cost at that size, before any work on speed: the second witness, and the earlier third copies? Where does the time go?
2. Does moving late work shorten the tail there, beside 0.10.1 on the same machines?
3. What do ten national layers take now, beside 0.10.1 on the same machines? That needs 16 servers.

## What was run

64 servers of 4 threads and 16 GiB stood in three zones, with TLS and 3 ledger hosts. 30 such machines carried the synthetic sites, and one of 8 threads a real site.
All were VMs on AMD's Zen 4, whose traffic goes through tunnels that use their cores. Each cluster was a new set of machines, so only runs on one cluster can be compared closely.

    exactmerge bench --url URLS --part I/31 --coordinator HOST:7100 --floors floors.json --preset full --processes 4 \
        --code-ahead --age 100 --pulls 1 --pull-parts 30 --pulls-alone --site-weights memory \
        --keep-uploads 0 --keep-versions 2 --full-checks 0 --cut 0.02 --repeated 0.02

*Rounded* adds `--links clinic --upload-tolerance 0.1`. *Lossless* adds nothing, so its links have no limit. The national slice had [its usual command](national-slice.md#the-machines).

## Before

Each column is one round, in seconds from the end of training. Every matrix was within 8e-8 by the probes. The hosts of the first cluster took 12% of the cores, and half of one server's. Those of the second took 5%.

| | `682e6ff3`, rounded | `682e6ff3`, lossless | `468a0504`, rounded | Its next round | `468a0504`, lossless |
|---|---|---|---|---|---|
| Cluster | First | First | Second | Second | Second |
| **Ready p99** | **58.0** | **114.5** to the last byte | **34.5** | **33.4** | **104.4** |
| **The limit** | **24.5** | **33.5** | **24.0** | **24.0** | **30.2** |
| Until the publish, the most of: the sites' links, the wire, the disks, the products | 19.8, 3.8, 0.3, 3.2 | 0, 28.9, 1.9, 25.8 | 19.8, 3.4, 0.2, 3.1 | The same | 0, 26.0, 1.8, 25.2 |
| After it, the more of: the sites' links, the nodes' | 2.4, 4.6 | 0, 4.5 | 2.5, 4.2 | The same | 0, 4.2 |
| Sites have their receipts: half, 90%, the last | 8.7, 18.3, **36.8** | 28.7, 45.1, **95.9** | 8.3, 12.5, 24.5 | 7.4, 12.0, 23.2 | 28.4, 41.4, **60.9** |
| Nodes have their results | 38.2, 39.1, 43.1 | 98.8, 100.5, 104.6 | 26.1, 26.5, 26.9 | 25.0, 25.8, 26.8 | 72.1, 80.8, **94.9** |
| Sites are ready | 49.5, 52.7, 59.3 | 109.8, 112.3, 115.1 | 32.2, 33.2, 35.3 | 31.8, 32.7, 34.1 | 102.1, 103.2, 105.7 |
| Sites until 90% are ready: on their links; waiting for nodes, other sites, the merge | 15%; 15%, 53%, 15% | 0%; 27%, 64%, 8% | 24%; 18%, 49%, 8% | 24%; 16%, 47%, 12% | 0%; 32%, 32%, 34% |
| The nodes' cores until then: computing, kernel, stolen, idle | 25%, 14%, 12%, 48% | 40%, 21%, 12%, 26% | 36%, 20%, 5%, 39% | 37%, 18%, 5%, 40% | 42%, 22%, 5%, 30% |
| A node's CPU s on the clock | | | 61 | 58 | 203 |

**We had taken 58 s for the design's time, but it was the hosts'.** On quiet ones the rounded round met its goal of 37 s before any work on speed. Its last uploads have 47 MB, and their links need 19 s.
So a change must be judged on the same machines, and with servers that are slowed on purpose.

Why the last were last:

- **The first cluster:** one server with half of its cores held both closes, and was never called slow while it did.
- **Lossless, on the second:** no machine was slow, but the work was uneven. Nodes ended their uploads from 30 to 61 s, by how many of the 100 largest they had drawn.
  Three nodes then spent 100 CPU s on sums after the close, and the median node 40, while 46% of all cores idled. Only two shards were repeated, each from nothing.
- **Downloads:** one machine of the load had 37 or more of the slowest 40 in each round that we looked into. The report now names such machines.

A wrong guess: 36 lossless uploads ended from 50.1 to 52 s after a gap, which looked like a client's 50 s of patience. Some had begun under 50 s before. Checks take the largest uploads first, so a node's small ones end in one burst.

The national slice took 191 s on `3e5bcfb7`, for a limit of 99. 4,990 sites had their receipts by 111 s, and the last two at 149 s. Their links need 85 s, and they seem to have begun again from nothing when their node stepped aside at 54 s.
That node had had one stall. It then idled for 60 s among nodes that were bound by their cores, and summed its shards anew. Another ran at half speed all round, and was never called slow.

## Halfway

`613cbdc9` moved late uploads and open sums, on a third cluster. We fetched only its summaries and the servers' logs.

| | Receipts: half, 90%, the last | Results | Ready p99 |
|---|---|---|---|
| Rounded | 8.7, 13.7, 26.6 | 28.4, 29.3, 30.3 | 39.8 |
| Rounded, with 50% and 70% of two servers' cores taken | 8.2, 13.2, 27.9 | 29.6, 30.4, 30.8 | 39.5 |
| Lossless | 29.0, 37.8, 51.0 | 80.1, 82.4, 91.9 | 103.2 |

Two slow servers cost almost nothing, and the lossless close came 10 s sooner. But that commit also had [paired float64 products](paired-products.md), which turned out to be 18% slower on Zen 4, so a node took 222 CPU s.
Half of the servers had `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. We lost the records that would have shown its effect.

## After

`682e6ff3` is 0.10.1. It and `b34e8924` ran on a fourth cluster, the newer first. Each column is one round, and every matrix was within 8e-8 by the probes. The hosts took 2 to 4% of the cores.
*Slowed* is the next round, with a real-time process taking 50% of one server's cores and 70% of another's.

| | Rounded, 0.10.1 | Now | Slowed, 0.10.1 | Now | Lossless, 0.10.1 | Now |
|---|---|---|---|---|---|---|
| **Ready p99** | **39.3** | **36.9** | **41.7** | **42.0** | **95.6** | **85.1** |
| The goal | | 37 | | 37 | | 67 |
| **The limit** | 24.6 | 25.3 | 24.6 | 25.3 | 30.7 | 31.2 |
| Sites have their receipts: half, 90%, the last | 6.8, 11.9, 24.9 | 7.6, 12.2, 24.2 | 6.4, 11.9, 30.7 | 7.7, 14.0, 29.9 | 25.3, 35.9, **63.6** | 28.6, 37.0, 52.8 |
| Nodes have their results | 26.8, 27.6, 30.1 | 25.8, 26.2, 26.4 | 32.5, 33.0, 33.4 | 31.8, 32.5, 32.7 | 66.7, 77.1, **84.7** | 70.4, 71.7, 73.9 |
| Sites are ready | 36.2, 37.5, 40.0 | 33.4, 34.8, 37.5 | 38.6, 39.9, 42.7 | 38.3, 39.8, 43.0 | 91.9, 93.1, 96.3 | 81.1, 83.4, 85.3 |
| One upload: typical, slowest 1% | 6.5, 21.2 | 7.3, 20.5 | 6.2, 20.4 | 7.3, 20.4 | 24.9, 43.8 | 28.0, 41.4 |
| One download: the same | 4.6, 7.7 | 5.2, 8.8 | 4.5, 7.5 | 5.0, 8.7 | 4.5, 8.3 | 5.3, 9.2 |
| Sites until 90% are ready: on their links; waiting for nodes, other sites, the merge | 20%; 13%, 48%, 15% | 23%; 17%, 48%, 7% | 19%; 11%, 60%, 7% | 20%; 17%, 56%, 7% | 0%; 32%, 41%, 24% | 0%; 40%, 31%, 26% |
| The nodes' cores until then: computing, kernel, stolen, idle | 31%, 15%, 2%, 51% | 32%, 18%, 2%, 48% | 31%, 15%, 2%, 52% | 30%, 14%, 2%, 54% | 44%, 23%, 4%, 30% | 48%, 28%, 4%, 19% |
| A node's CPU s: on the clock, in all | 56, 65 | 54, 62 | 58, 67 | 55, 64 | 188, 198 | 188, 207 |
| GB written in all | 103 | 114 | 113 | 114 | 433 | 539 |

No node waited for its disk. The seeds differed, and the newer runs' sites downloaded 11 to 13% more, which explains their longer downloads and higher limits.
The lossless round writes more since 0.11.0 makes the third copies of a deferred version's uploads at once.

**With two slowed servers, the new code gained nothing in this pair.** Its last three receipts came at 27 to 30 s, and 0.10.1's last eight at 30 to 31 s. All had 47 MB, and ended at healthy nodes.
Such an upload needs its link for 19 of the round's 24 s, so whatever it loses before or by a move, the round loses too. On the third cluster the same trouble cost 1.3 s of the close. We did not trace the difference.
We never had a server as bad as the first cluster's, so that round's 58 s has no counterpart.

## The national slice

These ran on 16 further servers of the fourth cluster, in the order of the columns. The limit was 98 s, and the hosts took 3%.

| Short rounds | `b34e8924` | 0.10.1 | `35aa4224` |
|---|---|---|---|
| **Ready p99**, for a goal of 190 | **174.8** | **171.5** | **148.7** |
| Sites have their receipts: half, 90%, the last | 59.5, 84.5, **141.9** | 48.6, 72.2, **132.8** | 49.8, 75.2, 100.9 |
| Nodes have their results | 146.1, 147.1, 147.7 | 140.3, 144.5, 145.5 | 107.6, 115.6, 119.3 |
| Sites are ready | 169.0, 171.1, 207.5 | 163.6, 166.4, 202.5 | 141.7, 144.2, 183.3 |
| The nodes' cores until 90% are ready: computing, kernel, idle | 49%, 24%, 24% | 57%, 21%, 18% | 52%, 22%, 24% |
| A node's CPU s: on the clock, in all | 388, 433 | 436, 467 | 343, 385 |

0.10.1 already met the goal on these quiet hosts; it had taken 228 s on crowded ones. In the first column one upload came 40 s after all others. [Its slow link had probably passed for a fast one](bugs/slow-link-passes-for-a-fast-one.md), which the last column's commit mends.
One round without such an upload does not prove that. The last sites to be ready are those on the slowest links, whose download needs 55 s.

**The long rounds settle nothing.** 0.10.1 closed at 100 s and published at 148 s. `35aa4224`, with 43 machines of load in place of 40, closed at 118 s and published at 159 s. [One move of sums failed](bugs/slow-move-loses-its-sums.md) in its last 24 s.
Neither run reached its checks. In the first, a real site's disk was too small. We ended the second 213 s after its publish, when by our estimate the slowest links still needed a minute; we did not confirm that nothing else held it.
So a long round may be slower than it was.

## What stands in the way

- **Lossless: the cores.** The sums now end within 4 s of each other, but a node needs 188 CPU s, and its kernel and tunnel more. Until the publish that fills its four threads. The goal of 67 s needs a publish by 57 s, and so a quarter less work.
  The float64 products alone take 77 CPU s or more, and [fewer multiplications lost](paired-products.md). Each byte also crosses TLS and a tunnel three times: from its site, to its second holder, and to its merger.
- **Rounded: the largest uploads' links,** with 19.8 s of the 24 until the close. Then the downloads take 9 s for the slowest 1%, and 5.5 s on the median machine of the load, which is their limit.
- **National: the cores, then the links.** The sums end 17 s after the close, and the downloads take 23 s for a limit of 14. No Zen 5 servers were to be had.
- **The stand-in: [its one disk](stand-in.md).**

## A model-run test of these changes

A tester that had not written them slowed one or two of four real nodes. It killed and paused nodes, excluded sites, withdrew uploads and corrupted sums during 45 moves of sums, and moved 14 uploads. No version was wrong, and no round stalled.
One rounded version was 5.1% off by eight probes, for a tolerance of 5%. It had no move, and was not checked in full. Not tried: etcd, power cuts, a rollback during a move, and a load balancer.

Its leads, each seen once or only read:

- Sites that can reach only one node are sent on all the same. 32 of them sent 787 MB in place of 348.
- With a disk of 12 MB/s under both the one busy node and its SQLite file, that file stalled for over 30 s, and 17 of 20 pushes gave up.
- If sums go to a second node and their move back fails, both may report them as done until a repeat begins.

The simulator twice failed in a way that was not traced, on uncommitted versions of the rule for late uploads: once a node checked a part twice, and once a run timed out with a failure that it had not yet named.
