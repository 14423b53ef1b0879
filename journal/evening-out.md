# Evening out a national round

## The questions

[The last national slice](where-the-time-goes.md#what-stands-in-the-way) left three things that one machine cannot show, since its loopback drops no packet and its nodes share their cores.

1. Why does a node send half of what plain TCP gives, with a third of its cores idle?
2. Why do busy nodes lose their leases in those downloads?
3. Do uploads end sooner if a full node admits fewer, or if it sends some on?

The smallest cluster for them is half of that slice, played at twice the speed: five layers and 2,500 sites on 8 servers, with the links of ten layers. Each node then has the same streams and rates.
Its servers turned out to have only AVX2, so their sums took until 30 to 45 s after the close. Plain TCP gave 765 MB/s. Each figure below is one round, and the hosts took 3 to 9% of the servers' time.

## Uploads

### All uploads ended together

A line logged at each tick showed about 260 uploads under way on each node for the first 30 s of 50, and only 50 MB waiting for the sums. Checks went to the upload whose link still needed longest.
That brings every upload down to the same remainder before it ends any. So the sums had nothing to do while cores were idle, and then got most of the round at once.

An upload now keeps the place that it had at its first check. The long ones run at their links' speed to their ends, and the short ones fill in.

| When uploads had their receipts | By what is left | By the whole |
|---|---|---|
| Those whose links need 20 s: half, 90% | 35, 46 s | 26, 27 s |
| Those that need 10 s | 41, 47 s | 28, 34 s |
| All: half, the last | 35, 51 s | 28, 48 s |

The second round also sent uploads on. One with only the new order closed at 55 s and published at 92, against 96 and 99 for two without either. A resumed upload goes first, because its stored start hides its link's speed.

### A slow node kept all that it had let in

In one round a host took 30% of a server's time. That node still had 210 uploads at 48 s, when the others had none, and the round closed at 70 s.

| Option | Outcome |
|---|---|
| Let slow streams leave the window only while the cores keep up | This was our plan. The first check comes after 2 MiB, which is 5 s on these links, and by then half of a node's sites are in. And those that wait are ordered by size, so a slow link with a middling upload starts late. |
| Send uploads on when the node's backlog, with its sums, is above its peers' | A slow node's backlog is no larger, since the others' sums grow as their uploads end. Three rounds closed at 46, 50 and 59 s, the last with nearly full disks. |
| **Send on uploads whose checks have not begun, when the node has more such bytes than its peers** | Kept. It needs no rates or weights: a slow node gets through its own more slowly. The site loses one step of bytes, and picks another node at random. |

For this table, three busy loops ran beside one server during the uploads.

| | The close | The publish | A node's CPU s |
|---|---|---|---|
| As it was | 57.6 s | 92.2 s | 283 |
| With the window closed while the cores are behind | 67.6 s | 89.1 s | 281 |
| With the new order, and sending on | 56.3 and 55.4 s | **82.6 and 86.4 s** | 254 and 265 |

In the simulator, sending on by itself took 100 uploads from 12, 15 and 13 s to 7.6, 8.4 and 8.1 s, with one node of four at a third of the speed. `test_flow.py` keeps that scene.

The close gained little on the servers. Over a quarter of the uploads moved, and the last was one that had moved at 49 s and then needed its link for 7 s more.
So an upload now moves only if its link can send it twice in the time that its node's line will take, and only from a node with half as much again as its peers. With that, a round without a slow node still moved 730 of 2,500 and closed at 51 s.
Each move costs two handshakes and up to 2 MiB. We did not find a rule that moves fewer.

### Late sums

A shard's cost counted 256 weights for each row and column of a head, and nothing for reading and decoding the records. Those take about 8 ns a value, against 6 ps for a weight with VNNI, which makes 1,200.
By that measure the busiest node had 1.08 times the mean with 16 nodes, and 1.10 with 96. With the cost corrected it has 1.01 and 1.04. That is computed, and was not timed by itself.

An heir of a lost node must read and decode a matrix's whole records for one or two tiles. For a gate matrix that is 950 MB and 2.2 G values, or about 17 CPU s beside 14 for the products.
With the lease's 3 s and the finishing, a loss at the close therefore costs 15 s or more. Only records that can be read by rows would change that.

### A fault that sending on made

On 16 servers, eleven pushes in two rounds ended with "gave up after 57 s without progress". Each had been sent on, and then stood at the end of another line. Its second try sent no byte that the first had not, so its client saw no progress.
A second try now goes first, like a resume. The next round had no such failure. The price is that small uploads which have moved pass middling ones: of those whose links need 20 s, 90% were in at 73 s, where it had been 52 to 57.
That price proved too high, and the rule [was replaced](last-uploads.md).

We also tried both rules for sending on together, by unchecked bytes and by the whole backlog. That round took 145 s, against 136, on hosts that took 9% where they had taken 5%. It showed no gain, and the second rule was dropped.

The ledger showed a weight of 1.25 for one of those sixteen equal servers, which gave it a quarter more sums. A weight above 1 now takes 1.4 times the median. Too low a weight costs little, since the others share that work.

## Downloads

Our guess was that the network dropped packets. It did not: a dozen of 835 connections had bytes in flight. The event loop was the limit.
It ran for 58% of the time and waited for a core for 26%, and `malloc` had 15% of the node's samples. A node has one arena, so each slow search also stopped the other threads.

- Each turn of a pump took a block of 512 KiB to read into, and a stage of 128 KiB for each write. A pump now keeps both.
- Small pieces were copied into a growing buffer. They are now handed to the pump as they are, in one step.

| A long round's downloads, whose links need 16.5 s | Before | After |
|---|---|---|
| A node sends, at the peak | 370 to 540 MB/s | 500 to 650 MB/s |
| A site's typical download | 21.6 to 24.1 s | 18.8 and 19.2 s |

The two changes were not timed apart. The slowest hundredth still took 25 s. In this and the earlier slice, most of those sites were in four of the load's processes, so probably on one slow machine.

## Busy nodes that count as down

The earlier run's records show two faults. Two nodes said that they were cut off, and two others lost their leases as the fold began.

We suspected the interpreter's lock. But a plain TCP connect from another process took 0.15 s in the downloads, and now and then 1.16 s, which is a lost packet. The node's own queue was full.
Its interface dropped 2 packets with the slow downloads, and 200,000 with the quick ones. Renewals of the lease then took up to 2.1 s.

- A renewal that lost its race was cancelled, which closed its connection. The next race then began with a handshake, of three round trips. Losers are now left to end.
- Probes that go unanswered no longer make a node cut off while it sends at over a quarter of its peak.
- A fold waited 30 s for downloads that took 57. It now also waits for as long as the node's share takes at 250 MB/s, and at most 120 s.
- `status` calls a fold stuck only once the nodes that it lacks have been down for 10 s.

No node lost its lease on this cluster, before or after, so these follow from the trace and are not shown to be enough. On 16 servers `status` never called a fold stuck afterwards, in the four rounds whose logs we searched. We did not try to bound the bytes in flight. The full queue may be peculiar to tunnels with packets of 60 kB.

## A crowd that fetches ahead

[Refusing such requests](where-the-time-goes.md#what-is-open) had gained nothing. A refusal stops no answer that is under way, and each return costs a handshake.
A fetch ahead that must give way now gets 16 KiB every 1.5 s, which keeps its client from probing or giving up.

These are 1,000 uploads to a node of one core, on a busy machine, while every site fetches 28 MB ahead. Each figure is one round, and the load's processes were behind in all.

| | The close | The publish |
|---|---|---|
| No site fetches ahead | 17.5 and 14.8 s | 27.7 and 23.7 s |
| All do, and none gives way | 35.3 and 30.3 s | 53.9 and 42.8 s |
| They give way to the uploads | 25.9 s | 61.5 s |
| **And to the merge, beyond 32 MiB/s for each core** | **21.7 s** | **31.7 s** |

The first way only moved the bytes into the merge. The share is there so that a pilot's few sites are never held back, and so that a cluster which is always merging some model still serves them.
What remains is each site's handshake and its three requests. With 2 MB to fetch, giving way gained nothing: 17.3 s against 16.6, where the uploads alone took 9.8.

## What a long round sends

The earlier slice sent a site 2,846 MB in a long round, scaled to the whole model. Nothing went twice. The fold's patch was 2,463 MB, which is 0.77 bits a weight for a move of 6e-5, against 0.19 for one of 1e-5.
The heads' patch was 213 MB and the spill 170. So the fold adds 6%, and the rest is what the move costs on the grid.

## Bytes between zones

These are GB over a model's creation, a warm-up and one long round of the half slice, by the nodes' counters.

| Second copies | Third copies, and reads of pieces | Slices | Probes | The rest | All |
|---|---|---|---|---|---|
| 30.5 | 29.0 | 3.7 | 1.8 | 0.1 | 65.0 |

**The goal of half is missed.** Nine tenths are the two copies that must leave the zone in which a byte first lies, so no choice of mergers or relays can save more than a tenth.

| Option | Saves | Why not |
|---|---|---|
| Make an upload's third copy at once, so that every slice is read in its own zone | 6% | It puts a third of the copying on the clock |
| Probe only the own zone | 3% | A node could no longer tell that it is cut off from the others |
| Four copies in two zones | About 45% | It outlasts a zone and a node, but not two zones, and takes a third more disk |
| Sites send the third copy themselves | The uploads' third copies | It doubles what their uplinks carry |

None was built. What does help is to store less, since every byte of a result crosses twice.

## What a programme costs

Ten layers sent 108 to 120 GB between zones in a short round, which makes 0.75 TB for 62. That was with no uploads kept, so some never got a third copy.
The slice's one timed round cannot show a site's bytes in all, since the grid's margin is still empty in it. So [the manual](../docs/sizing.md#cost) takes 0.9.0's 756 and 2,846 MB, and applies [the margin's and the guides' measured gains](renewing-the-grid.md). That gives 545 and 2,250 MB.

## Heads that were summed without a tile

In the long round, two heads had no spill, so their matrices were not deferred. The basis of a dense sum is found in the tiles that the head's job holds, and nothing kept a head with any.
The first guess was the higher `HEAD_COST`. Assigning the national layout showed otherwise. These are the heads without a tile, and the fullest node's load over the mean, with equal weights:

| | All 16 nodes | One of them lost | One of 96 lost |
|---|---|---|---|
| `HEAD_COST` 256 | 0, 1.02 | 0, 1.03 | 3, 1.04 |
| 1456 | 0, 1.01 | 3, 1.02 | 3, 1.07 |
| 1456, and no cut after a head | 0, 1.01 | 0, 1.06 | 0, 1.12 |

No node was lost in that round, which leaves uneven weights and repeats. A head is now assigned with its first tile, and repeated with it.
That left a head alone if its tile was being repeated before, since jobs share no sums. [The next long round](where-the-time-goes.md#with-heads-kept-beside-a-tile) met just that case, so the tile now begins again in its head's job.
The round after that was wholly deferred. **None of these changes has been timed by itself.** A sturdier design is to take the basis from the update itself, or to let a tile's node find one.
