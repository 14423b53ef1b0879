# A retry storm that outlived its cause

## The problem

On 64 machines at full size, with each node its own zone, 21 nodes were killed late in the uploads and came back 60 s later. 160 s
after their return the uploads had still not ended, and `status` gave no answer. The survivors' loops ran at 100%, their machines had
8,000 to 30,000 sockets where 1,200 is usual, and they could not renew their leases although etcd was healthy. Losing 8 nodes did no
such harm, and neither did 24 or 32 nodes on one machine. 10,000 seeds had passed.

## The cycle

We found it by reading the code, and then made the simulator show it. It was not traced on the machines.

1. A merger reads slices in *waves* of up to 256 uploads, five waves at once, as one request to each of some 40 holders.
2. A new upload has two copies. With a third of the nodes gone, one upload in nine has none, so nearly every wave contains one.
3. That read fails at once, and a wave was all or nothing. Its failure cancelled the other 40 requests and dropped what had come.
4. A cancelled HTTP/1.1 request closes its connection. The wave began again within a second, with 40 handshakes.
5. Five waves for each of two or three jobs make 400 to 600 connections a second on each node. Closed ones linger for 60 s, which gives the 30,000 sockets.
6. A renewal of the lease takes about eight turns of the loop, and the turns grew long. Live nodes lost their leases.
7. Their blobs then lacked live holders too, and their matrices were dealt to others, as new jobs that read every upload from the start. So step 2 no longer needed the first loss.

Our first guess was that late reads were cancelled and handshakes then made live peers late. That happens, but it is not the engine: the
cancellations came from a failure that was immediate.

## What the simulator lacked

| Lack | Now |
|---|---|
| A request cost only its callbacks, and a new connection cost its caller nothing. | 200 µs and 500 µs of the loop at each end, and 1 ms of another core. These are estimates. |
| A call to the ledger took fewer turns of the loop than the etcd client does, so leases were too safe. | Three turns more, counted from the client's code. |
| Seeds had 3 to 5 nodes. A wave then has two requests to cancel, and few blobs can lose all holders while a quorum remains. | One seed in eight has 9 to 12 nodes, and loses many. |
| 64 nodes at 100% would take about an hour to simulate. | Fewer nodes with slower loops, and waves in proportion to the sites. |

The size matters more than we expected. With the code of 0.4.0 and loops 16 times slower, 12 nodes ran at 100% while they waited, but
lost no lease and recovered at once. 24 nodes at 4 times did the same. Only 24 nodes at 8 times showed the whole cycle. That is about
three times the slowing that 43 survivors against 16 would suggest, so the simulator still understates the storm. It has no fight
over the interpreter's lock. Its storm also ends in the end, where the real one had not.

| 24 nodes, 600 sites, 84 matrices; 8 nodes away for 30 s | The store of 0.4.0 | Now |
|---|---|---|
| Published, after the return | 48.6 s | 13.0 s |
| Survivors that lost their lease | 16 of 16 | 0 |
| Busiest loop while waiting | 100% | 31% |
| Connections opened by the busiest survivor | 3,179 | 250 |
| Most sockets open on one | 491 | 283 |
| Slowest `status` | 10.7 s | 2.1 s |

That 31% is 4% at a loop's real speed. Most of it is the probes that a node sends while it has a backlog.

We simulated the full size once, with the new store only and loops at their usual speed: 64 nodes, 2,000 sites, 224 matrices, and 21
nodes away for 40 s. It took about 25 minutes and 7 GB. The round was published 11 s after their return. No survivor lost its lease, the
busiest loop ran at 7% while it waited, none had over 532 sockets, and `status` took 0.4 s at most.

The slots cost a healthy round of 24 nodes nothing that we can tell from noise: 40.8 s with them, and 40.6 s without.

## What each mechanism gains

`python -m tests.simulation storm nodes=24 sites=240 matrices=36 away_s=20 slower=16 is_light=True off=...`, one seed each.

| Switched on | Published after the return, s | Loop while waiting | Connections | Leases lost | Slowest `status`, s |
|---|---|---|---|---|---|
| Nothing | 9.6 | 100% | 514 | 1 | 4.7 |
| Only *keeping*: a wave keeps what it has read, and one failure cancels nothing | 5.8 | 41% | 110 | 0 | 1.0 |
| Only *waiting*: for the ledger to name a holder | 11.1 | 53% | 494 | 2 | 2.5 |
| Only *ending*: a brief read that is given up is left to end | 16.4 | 100% | 376 | 5 | 9.1 |
| Only *slots*, and the allowance for retries | 11.8 | 100% | 495 | 3 | 6.3 |
| Only *lease*: another loop renews it | 13.5 | 100% | 513 | 0 | 7.0 |
| Keeping and waiting | 6.6 | 32% | 86 | 0 | 1.3 |
| All | 6.9 | 38% | 117 | 0 | 1.6 |
| All but keeping (on later code) | 9.0 | 42% | 161 | 0 | 1.6 |

Keeping is the cure, and waiting makes the node idle. The other four together also end the storm, but none of them does alone:

- Ending alone is the worst row. It saves some connections, but every abandoned read is then served in full, and nothing limits how many there are. It is safe only inside slots.
- Slots alone change little, since a wave that fails at once frees its slots at once. At 24 nodes the bound of 128 is seldom reached, so this run cannot show what it is for.
- The lease alone breaks step 6 and leaves the load.

We kept all five. The first two remove the cycle that we know. The others bound the ones that we do not, and
`tests/store/test_slices.py` and `tests/faults/test_lease.py` show each on real sockets and processes.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Bounding connections | aiohttp's `limit_per_host`; slots of our own | Our own. In the connector, a read's wait for a connection would count as its peer's lateness, `status` would queue behind slices, and a copy that follows a slow site would hold a place for minutes. |
| A read that waits for a failing peer | Look at each waiting read four times a second; send them all away when the peer fails | The second. By our count hundreds of waiting reads would have cost thousands of callbacks a second, just when the loop is full. |
| Whether to ask a holder without a lease | Never; always | Never for slices, which are many. Other reads try once in 10 s, since a node that has lost only the ledger can still serve a download. |
| What wakes a merge that waits | Every change of the ledger; only the nodes and the awaited blobs | The second. A round makes hundreds of writes a second. |
| The lease | A longer one; a priority on the loop; a second loop | A longer lease slows every takeover, and asyncio has no priorities. The second loop renews only what is overdue, and stops after 15 s without a beat, so a wedged node still gives up its work. Such a node is now missed after about 18 s, not 3 s. |
| Summing past a lost upload | Out of order; waiting | Waiting. Any node must make the same bytes, so the order is the ledger's. |

Work that a node inherits had two more leaks. After the close a node kept every matrix that it had ever been dealt, so nodes that came
and went piled work on it. And the number of helpers for an overdue matrix grew by one every 6 s while the round waited for holders, so
after a minute ten idle nodes would have repeated each one. The first is now bounded, and the second clock stands still while an input is lost.
We did not measure either by itself.

## A zone lost for good

No blob loses all its copies, so there was no storm to begin with. With 24 nodes and loops 3 times slower, the round is published at
39.2 s when healthy, at 41.8 s without a zone, and at 42.1 s with the store of 0.4.0. The largest uploads take about 30 s at this scale and hide
part of the merge, so real machines will show more. Two thirds of the uploads are then below a quorum and are copied at once. A busy
node now makes one such copy at a time rather than four. The publish does not wait for them.

## Found on the way

- One seed of the storm's test later showed a waiting node's loop at 59%, against a limit of 50. Some results had been made before the loss, and every node fetched them ahead
  for a publish that could not come. Leaving that until the round can go on gave 48%. Probing every 2 s while no bytes move, in place of twice a second, gave 43%. Another seed then showed 52%:
  heirs took the wait for their owners' lag, and began sums that could get no further. They now rest while an input is lost, and six seeds give 27 to 31%.
- Background work waited 2 s after every publish, and for any backlog of the merge. In the fault harness rounds follow each other within 2 s, so the scrub and the repair never ran, and damaged copies stayed.
  Many models on one cluster would have done the same. Work of under half a MiB now holds nothing back.
- A held version counted as being merged, so its third copies waited for their deadline of 120 s.
- One of the first 400 seeds with many nodes stalled. An approval asked every node whether it was there, and waited 2 s for one that was
  cut off. Another admin changed the round more often than that, so the approval was stale every time. It now waits only for a quorum.
