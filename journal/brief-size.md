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
