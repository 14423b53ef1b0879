# A checked start belongs to its upload

## The problem

Until 0.10.1 a resume was a fresh upload whose first bytes came from the disk. The node checked them again, wrote them to a new file, and said nothing meanwhile.
Model-run tests at the limits found four bugs with that cause: [resumes that never ended](bugs/resumes-that-never-ended.md), [pushes that gave up in a rush](bugs/pushes-gave-up-in-a-rush.md),
[starts that filled the disk](bugs/starts-grew-as-a-square.md), and [starts that a restart threw away](bugs/orderly-stop-dropped-starts.md).

## The choice

A node has one file for each cut upload, and what its checks have found stays with that file. The next try appends to it. A try can then be ended at any moment without loss, so one limit for the whole request replaces the limit for each check.

| Question | Option | Outcome |
|---|---|---|
| Who does the checks? | A task of the upload's own, which requests only feed | Not built. It would go on checking for a site that has moved to another node. |
| | **The request, which leaves its findings with the file** | Kept. A step that a thread has begun still ends and counts, so even one that takes over 40 s gets done. Only an upload that is whole and checked goes on without its request. |
| How does a site know that the node lives? | `102` while the checks move | Not built. It does not pass proxies. |
| | Answer 40 s after the last byte that the node has read | Wrong, on paper. A body of 4 MB lies in the buffers from the start, so the node reads "new" bytes when its site has been silent for 26 s. |
| | **Count the node's own delays, and begin again only at a byte that has over 8 MiB behind it** | Kept. A quick sender at a slow node is never cut in the middle of its upload. |
| Do findings outlast a restart? | Save them beside the file | Not built. A restart is often an upgrade, whose checks may differ, and the file was never synced. |
| | **No, the start is checked once more** | Kept. That check is in place too, and is not lost to a cut. |
| Is a checked start trusted? | Yes | Not built. The file is closed between tries, so the kernel may forget a failed write, and a pilot has no second holder to notice. |
| | **It is hashed once, just before the commit** | Kept. To hash it in each try would again cost the square of its size. |
| What if an earlier try still has the file? | End it | Two programs with the same upload would end each other's tries; see [the earlier note](bugs/abandoned-tries-stay-in-line.md). |
| | **Wait for it, and end it after 2 s without a byte** | Kept. |
| What of the second holder? | Let it resume too | Not built. It needs a new request between nodes, and a way to tell which of them know it. |
| | **A try begins a copy only if the earlier ones have copied no more than is stored** | Kept. One gateway then sends at most three times the upload. The first resume copies at once, as before. |
| Where does a site go after a 503? | To the next node, as after any other | With three nodes that each need a quarter of an hour for the upload, its 24 parts took 36 checks. |
| | **Back, if the answer says that more is checked** | Kept: 24 checks. That also counts as progress, so the site's patience begins again. |

An upload that has had no check leaves no start when it is turned away. It would come back as a resume and pass the others, which [has cost a national round 12 s](last-uploads.md).

## Wrong guesses

We first kept only the longer of two starts, with its own findings. But with three nodes, a gateway is also the second holder of the next try. Its longer, unchecked copy replaced its checked start, and the sweep found parts that one node had checked five times.
Findings are about the bytes and not about the file, so the longer start now inherits them.

The second holder was then shown a file's bytes only with each checked write. A try that found its start whole and checked made no write, so its copy waited for ever. The test with very slow nodes met that before it landed.

## The sweep

`tests/simulation/test_resuming_in_place.py` pushes three uploads of 50 MB, over slow and quick links, to nodes that check them at once or in minutes. A wider form of it gave these figures.

| Nodes | Faults | Most checks of a part, in one life of a node | Most bytes written at a node, over the uploads' |
|---|---|---|---|
| 1 | 12 cuts, or 3 and a stop or a kill | 1 | 1.0 |
| 1 | 3 cuts and a power cut, which tears starts | 2 | 1.8 |
| 3 | 12 cuts, or 3 and a stop or a kill | 1 | 3.3 |
| 3 | 3 cuts and a power cut | 2 | 2.5 |

No try lapsed in any of them.

## On real nodes

| Case | 0.10.1 | Now |
|---|---|---|
| 100 sites, at a node with four minutes of checks | 1 to 33 pushes gave up | None |
| 8 resumes, whose starts had taken 90 s to check | All gave up | All ended, after 9 resumes |
| Two uploads of 56 MiB, one of them cut every 2 MiB | 7 files of 266 MiB | 2 files of 106 MiB |
| p99 of a round in which a node hangs up | 56 s | 11.5 s |

An upload that is not cut costs one more task. In turns, on a busy machine, 150 sites at three nodes took 74, 93 and 82 ms of the nodes' CPU each before the change, and 82, 88 and 86 ms after it. So any cost is below that noise.

## What is left

- A push still gives up after twenty times its patience in which nothing of it was stored or checked, even if probes are answered. Without that bound, a node that hangs in every upload would keep its sites for good.
- Behind a load balancer a site cannot choose its node, so each node that it meets checks the start once.
- An upload that was stored whole, and whose write to the ledger then failed, is checked and written once more by the next try.
