# Ten national layers on separate machines

## The questions

One machine of 32 cores holds two layers on three nodes. It left four questions that only more machines can answer.

1. What is ready p99 when the nodes' own links have a limit? On loopback a node sends 2.4 GB/s, so the egress, which is half of the floor, never shows.
2. Is the long tail of the uploads real? With three nodes each has 1,667 uploads open, which is more than it has buffers for. Sixteen nodes have 312 each.
3. What does a lost node add? Of three nodes it is a third of the cluster, and of sixteen it is nearer to the target's share.
4. If a zone is away for a minute at the peak, how soon after its return is the version out?

The smallest cluster for them is ten layers: 16 servers of 4 cores, 3 ledger hosts, 3 machines for real sites, and enough load machines to take in 10 GB/s.
The fourth is asked of 96 nodes, six on each of those servers, with tiny matrices. There the ledger's hosts are apart too, so its share of a round can be counted.

## The machines

They were VMs on AMD EPYC with AVX-512 VNNI, of 4 threads and 16 GiB, with 24 GB of free disk. Their traffic goes through tunnels, which took 0.3 cores
in the uploads and 0.8 in the downloads. A server sent 900 to 980 MB/s, so the sites' links set the floor: 83 s up and about 60 s down.
In each cluster the host took a tenth to a quarter of the time of two or three servers. A page that a VM has not touched lately costs 3.5 s a GB.

    exactmerge bench --url URLS --part I/43 --coordinator HOST:7100 --preset national --layers 10 --processes 4 \
        --pull-parts 40,41,42 --pulls-alone --lose-node never --rounds 3 --keep-uploads 0 --keep-versions 2 --floors floors.json

A node was killed with `benchmarks/lose_node.py`. The disks hold no more than that retention. Every row is one round, with 2% of the uploads cut and 2% sent twice,
and every matrix was within 8e-8 by the probes. 0.6.0 was not run here.

| | Ready p99 | Floor | Uploads | Merge | Downloads |
|---|---|---|---|---|---|
| `adc52a0`, with 32 load machines | 230.6 s | 142 | 136.7 | 14.1 | 79.3 |
| Buffers by the upload's size; slow streams leave the window; warming; two lanes. Another cluster | 202.8 | 145 | 110.6 | 15.7 | 75.8 |
| Half steps for slow streams; 40 load machines. A third cluster, as are the rest | **182.9** | 145 | 92.2 | 21.3 | 68.7 |
| The next round, with a node killed just after the close | **190.5** | 140 | 90.2 | 33.8 | 65.8 |
| `48c47bfb`, and every site files a score as its upload begins | 190.4 | 140 | 107.8 | 16.4 | 65.6 |
| The next round, likewise, with a node killed once half of the uploads are in | **230.4** | 136 | 148.1 | 17.8 | 63.9 |

The second row also has [quicker products](integer-products.md) and finishing, so the table does not part those from the rest.

## The uploads' tail was real

We had put it down to the thin slice. In fact the median upload ended 54 s later than its link allowed, and the whole target would have had the same fault.

1. **An upload reserved the largest record that the model allows**: rank 256 in float32, or 27 MB of a node's 455. A node of the target could have had 16 uploads in at once, and
   it needs 52. It now reserves by the upload's own size. If the header then shows a larger part, the rest comes from the budget for large requests.
   The price is that such uploads can keep that budget's other users waiting: a staged piece waited 15 s on a node of 2 GiB.
2. **The window closed whenever the checks waited for cores.** A trace on one machine showed it grow to 220 in two seconds, and then stay at 40 for forty, while 90 slow links
   idled outside. The largest uploads come last, since they take longest to code. Now a stream that is slow while the node's link has room takes no place in the window.
   - Our first test for room was the probes' delay. It fails just when it is needed, since a busy loop delays probes too. The intake against its own peak does not.
   - Checks go in the order of the seconds that each link still needs, and not of the bytes. The slowest links carry uploads of middling size.
3. **The memory then held 219 streams of 312.** One site with 83 s of sending waited 27 s for a place. Slow streams now take half steps, so 420 fit.

## The downloads' tail

- The nodes that finished last began the downloads with empty caches, since a node fetched no results while it made its own. One sent under a quarter of its rate for
  four seconds, and about half for eight more. Nodes now fetch during the merge too, and after it in the order in which sites ask.
- The slice had scaled a site's four lanes to one, which cannot leave a slow node. It now keeps two. Together these took the 90th percentile on clinic links from 70 to 66 s.
- In the second row one slow load machine set the 99th percentile by itself. So part of the third row's gain is the load's.

## What is left

The goal is 1.15 times the floor, and the best round took 1.26. The servers' cores are the limit. A node used 346 CPU s in that round, and the tunnels, the kernel and the host about 150 more, of 730.
A fifth of the products belong to uploads that end in the last five seconds, so the median node's sums ended 7 s after the close.
Finishing then took 10 s, of which its arithmetic, at 9 ns a weight, is under one. The rest is the last batches, the heads, and hashing, copying and writing 1 GB of results on each node.

| Of a server's time in the uploads (second row) | |
|---|---|
| Products | 27% |
| Idle | 18% |
| The kernel, half of it for fresh pages | 15% |
| Decoding and checking records | 12% |
| Python | 7% |
| The tunnel | 5% |
| The C library, over half of it `malloc` | 5% |
| TLS | 3% |

[Sending pieces before the publish](sealed-pieces.md) gained 8 s without a fault, and lost 10 with one. Not tried: keeping the sums' pages between rounds, and direct writes,
which took 0.02 CPU s a GB where a write to fresh pages took 2.9.

**A node lost in the uploads added 40 s to them.** Nearly all its sites went on from the copy on a second node. But five of the largest uploads seem to have begun again, and the round waited for them.
Sites were told 232 times that a start was gone. The disks were nearly full, and a node then deletes such starts; we have not shown that this was the cause.
Two other nodes joined anew to make room, and about 1,000 uploads left a busy node whose probe was late. The run should be repeated on larger disks.

**Scores that come with the rush cost more than 2%**: the uploads took 108 s where four other rounds took 89 to 92. Each score opens a second TLS connection
in the busiest seconds, and a node of this slice has six times the target's sites. That is one round, on a later commit. `train` files long before the rush, and a `Learner` with it.

**The disk's reserve** was 12.7 GB a node, for results that took 2.1 GB, and it stopped our first run. It had counted three copies with half as much again for unevenness.
Only the two that a publish needs cannot go elsewhere. It is now 9 GB.

## Ninety-six nodes

Six ran on each server, with 434 matrices of 128 x 128, 6,229 sites of which 5,000 uploaded, TLS, and the default retention. The 64 cores were the limit.

| | Turnaround p99 | Uploads | Merge | Revisions | Events sent to watchers |
|---|---|---|---|---|---|
| No fault | 57.7 s | 50.9 | 1.9 | 6,786 | 5.3 million for the set-up and two such rounds together |
| A zone of 32 nodes and its ledger member away from 14 to 75 s | 102.2 s | 76.8 | 20.0 | 8,963 | 1.7 million, from 19,700 puts, in 195 CPU s of etcd |

Thirty of the nodes were cut off, and two were paused. The version was out **22 s after their return**.

The first try never reached a round. Each node logged each admin's read of a version by itself, and lines are written one at a time, so 40 load machines
wanted 3,840 lines at once. A read is now logged once for the cluster.
