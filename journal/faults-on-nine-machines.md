# One failed node and one lost zone, on nine machines

## The problem

The simulator said that one failed node adds at most 8 s on clinic links, and a lost zone 2.6 s. Only one of those cases had run on separate
machines, where it [added 22 s](slow-nodes.md#a-throttled-node-on-real-machines), and its mend had been tried on one machine alone.

We ran 9 nodes in three zones, 10 load machines, each a VM of 4 cores, and one ledger host, with TLS and etcd. A node multiplied at 473 GFLOPS and exchanged 338 MB/s.

    exactmerge bench --url URLS --sites 560 --matrices 224 --width 2048 --links clinic --upload-tolerance 0.1 --pulls 0

We halved every site's link. An upload then lasts as long as a full-size one, and a node takes in as many bytes a second. Two things are harder than at the full
size: a node is a ninth of the cluster, and any bytes that are sent again or sit in a buffer stand for twice the time.

Faults came about 13 s into the uploads, and the zone was cut off at 15 s. Every round was exact. On `c4e717f`, healthy rounds took 34.0 and 36.5 s, with the last receipt at 21.5 s.

| Fault | Turnaround p99 | The last receipt |
|---|---|---|
| Killed | 39.4 | 25.4 |
| Stopped for 90 ms in every 100 | 43.5, 43.5, 45.3 | 29.6, 30.5, 30.4 |
| The same, just after the close | 36.8 | 21.6 |
| Paused | 49.7, 49.5 | 34.2, 32.2 |
| A zone cut off for good, so that nothing answers | 69.7 | 49.2 |

So three of the five missed, each through a handful of uploads of rank 64. We logged every request of those, and each tick of the slow node.

## Three causes

**Buffers hid the pause.** A site began to doubt its node after 2.5 s in which no byte left. But the paused node's kernel went on taking bytes, and so did the site's own. One site
left 8.4 s after the fault, where the ledger knows after 3.5. The simulator's buffers had taken 2.5 s of an upload, and these took about 5.

**A site tried dead nodes one after another.** With a zone gone, a third of its choices are dead. Its question to "another node" went to one of those, was cancelled
with the probe, and so taught it nothing. It then resumed at a dead node, and each timeout made the next one half as long again: 7.5 s, then 11.3 s. That one site
was 19 s of the 35 that the round lost. The simulator's zone was killed, and a killed process refuses a connection at once.

**The throttled node's watch still began on its loop.** We had moved the verdict to a thread, and left the decision to take a timing in the tick. The tick before the fault
was at 820.3 s and the next at 824.8. The three timings then took only 1.1 s. On one machine the first long turn had happened to come after a tick.

With the first mends in, we let the simulator's zone fall silent too. On the second seed the round was never published. One site's first four nodes were all dead, and its
very first request took 5, 7.5, 11 and 17 s at them, which used up its patience. On each new try their penalties had lapsed, so it began with the same four. That breaks no count,
but one site in about a hundred would have missed every round while the zone was away. So the search for a live node belongs to every request, not only to uploads.

## What we changed

| Cause | Change | Other ways |
|---|---|---|
| Buffers | An upload probes its node every 2.5 s, whether or not bytes leave. It leaves early only on the cluster's word, so a busy node that answers late loses no site. That is 12 small requests a second at a full-size node. | Smaller buffers would slow a fast, distant link, and a proxy has its own. A long poll at a second node would be as quick, and holds one more connection for each site at all times. |
| Dead nodes | When the other node is 0.5 s late, one more is asked, up to six. None is cancelled, since a handshake on a clinic's link can take that long. The late ones are avoided, so the upload resumes at one that has answered. | Keeping the timeout from growing: it grows for sites whose own link is the cause, which would then never get through. |
| The same, for any request | After a timeout the site asks around in that way before it tries again, and prefers nodes that have never failed it. Over six seeds a silent zone now adds 6 to 9 s in the simulator, where two seeds had given 13 s and no publish. | Asking around during every late probe would save up to a second, and add handshakes just when nodes are overloaded. |
| The watch | A thread beside the loop reads the process's CPU time each tick, and decides when to time a core. The rule is the same, so no more healthy nodes are timed than before. | Timing a core whenever a tick is late would also time busy nodes, whose cores look slow. |

## After

The same set-up on other machines of the same kind, with `9de9449`. Healthy rounds took 34.9 and 38.3 s, and "added" is against the quicker. Each mend bears on another row.

| Fault | Before | After | Added | The last receipt | Which mend |
|---|---|---|---|---|---|
| Stopped for 90 ms in every 100 | 43.5 to 45.3 | 41.2, 43.3 | 6.3, 8.4 | 27.0, 25.9 | The watch: the node hung up 2.7 s after the fault, both times, where it had taken 5.1 |
| Paused | 49.5, 49.7 | 43.1 | 8.2 | 28.5 | The probes |
| A zone cut off for good | 69.7 | 53.0 | 18.1 | 31.1 | The probes and asking around, not apart |

Two rounds are still just over the goal of 8 s. An upload of rank 64 needs its link for the whole round, so it loses the 3 s until its node is known to have failed, and then
the time for the 2 to 3 MB that the second holder lacked. On these halved links that is twice a clinic's. The rest is the eight nodes finishing and serving a ninth more. After
the zone, six nodes took 11 s to finish what nine finish in 7, and 11 s to serve it.

## What the probes cost a crowd

The simulator's spread puts 250 sites on each node, eight times the full size's share, so it is the worst case for more probes. We ran it on clinic links with today's nodes and
each client. Turnaround p99 by seed, with the fault 4 to 10 s into the uploads:

| | The earlier client | Today's |
|---|---|---|
| Healthy | 32.8, 32.5, 32.8 | 32.1, 31.2, 31.6 |
| A node is lost | 41.7, 38.5, 39.7 | 40.5, 37.3, 41.9 |
| A node is slowed to a tenth | 41.4, 38.4, 38.7 | 44.3, 39.6, 38.3 |

So they gain nothing there, and both clients miss the goal of 8 s on some seeds: the earlier in two of six, today's in four, against its quicker healthy rounds.
An early fault costs most. The second holder then had only 2 MB of a large upload, which so began almost anew when its site moved, 4 to 5 s after the loss.
In the round of 44.3 s the slow node turned its first site away 11.5 s after the fault, against 3 s with the earlier client. On the other two seeds it was a second sooner
with today's. The probes' handshakes on its loop may be the cause; we did not trace it. We kept the probes, for what they gain on real machines.

## Two other loads

On the first machines, with `c4e717f`:

| Load | Turnaround p99 | Its floor |
|---|---|---|
| Mixed links, halved, at a tolerance of 0.1; one round | 109 s | 101 s for those links, so 1.08 times |
| Lossless with no limit on the links; a first round and a second | 67.5 and 65.5 s | 32.4 and 31.1 s for the nodes' links, so 2.1 times |

The rush misses its goal of 1.7 times. Nodes spent 110 CPU s on the second round, which is 28 s on four cores, beside 28 s on the wire, whose tunnels use the same cores. The two
add up where the floor lets them overlap, and the last results and the downloads, 17 s, come after both.

## At the full size

| At [the full size, with 0.5.0](earlier-figures.md#050-at-the-full-size) | Outcome |
|---|---|
| 21 of 64 nodes are killed 19 s into the uploads, and return 60 s later | The round is published, exact, 7.8 s after their return. No other node loses its lease. `status` answers within 3.6 s, and names what is missing. |
| One node has half its CPU, in two rounds | 46.2 and 40.7 s. The publish follows the last byte within 5.5 s. |

## One failed node, simulated

Seconds that it adds to the turnaround in [the simulator](../tests/simulation/README.md), with 8 nodes, 28 matrices and 2,000 sites. A fault during the uploads comes
4 to 14 s into them. A healthy round takes 27 s on links without a limit, and 31 to 32 s on clinic links. A range is over three seeds, and a lone figure from one.

    python -m tests.simulation spread --faults lost paused slow throttled --count 3

| The node is | During the uploads, no limit | During the uploads, clinic links | Just after the close, no limit | Just after the close, clinic links |
|---|---|---|---|---|
| Lost | 4.2 | 6.1 to 10.3 | 4.7 | 5.9 to 6.3 |
| Paused | 3.5 | 6.9 | 4.5 | 5.8 |
| Slowed to a tenth in link, cores and disk | 3.2 | 6.7 to 12.3 | 3.1 | 3.9 to 6.2 |
| Let run for a tenth of the time | 5.0 | 6.2 | 2.9 | 4.2 |

## A third of the nodes lost, simulated

Also simulated. The nodes are killed once 70% of the uploads are accepted, and no site sends its upload again. Slowing each node's event loop lets a few
nodes stand for many.

    python -m tests.simulation storm away_s=30 slower=8
    python -m tests.simulation storm away_s=None zones=True

| 24 nodes, 600 sites, 84 matrices, tolerance 0.1 | Published | Busiest loop while waiting | Leases lost | Slowest `status` |
|---|---|---|---|---|
| 8 nodes back after 30 s, loops 8 times slower | 13 s after their return | 31% | 0 | 2.1 s |
| One of three zones killed for good, loops 3 times slower | 2.6 s later than a healthy round | | 0 | 0.6 s |
| The full size instead, with usual loops: 21 of 64 nodes back after 40 s | 11 s after their return | 7% | 0 | 0.4 s |
