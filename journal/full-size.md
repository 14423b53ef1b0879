# The full size, on separate machines

Servers and load machines are VMs of 4 cores. Their traffic goes through tunnels, which took about 1.2 of a server's
cores in a rush, and their processors differ by up to a factor of two. Each row below is one round. The figures to quote
are in `docs/performance.md`.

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

## What is left

Downloads run at 1.05 to 1.09 times their floor. The miss is all before the publish, 67 s against 37 s.

- Uploads are accepted at about 40 a second, which is 220 MB/s into each node. The floor's 326 MB/s is measured with the
  cores free for the tunnels. In a rush they also do TLS, hashing, the disk and the products, and the slower machines had
  under a fifth of their time idle.
- Nothing of the finish can overlap the uploads: 1 s of arithmetic, and then 4 to 6 s in which a node with four matrices
  sends 640 MB of results to their second holders. Four fifths of that is the float64 residual, which no site needs.
  Publishing before it has its second copy would save about 4 s, but a version would then not be durable when published.

## A slow link

At full size a node with a tenth of its link added 75 s, where the emulation had shown 7 s. It found itself slow after
10 s. But stepping aside went through the ledger, and its full link carried neither its own write nor the news of it. So
it went on taking uploads and reading slices, which kept the link full. It now acts on its own verdict at once. With that
change on the slow node, the fault added 31 s, on a cluster that had lost two other nodes by then. We did not trace what
is left. The likely part is uploads whose two copies include that node, and whose slices are asked of it.

## Faults that the emulation showed first

Six nodes in network namespaces, behind 200 MB/s links, with a healthy round of 34 s.

| Fault | Added at first | Cause | Mend |
|---|---|---|---|
| A disk at 20 MB/s | 19.5 s | It was noticed after 18 s. Its syncs gave no sample until they ended, and it still wrote nearly a quarter of what the others did. Then it kept the uploads that were waiting on it. | Syncs under way count as samples, the rule for disks is looser in total and stricter in speed, and a node that steps aside sends its uploads elsewhere. Not measured again there; at full size a slow disk added 11 s. |
| A node paused at the close | 20.5 s | Each site found the node by silence, and again once its penalty had run out. | The answer about the newest version names the nodes that are down. It then added 11.0 s. |

Our first looser rule applied to links too, and made a healthy node step aside at the end of a rush of downloads. Two more
did so under the old rules, on a disk's hiccup and on a peak that socket buffers had inflated. Each such mistake is
costly, since only a quarter of the nodes may step aside, and the truly slow one then could not.
