# Uploads that are late

## The problem

On 64 servers, 90% of the sites had their receipts at 18 s and the last at 37 s. One server had about half of its cores, was never called slow, and kept its uploads.
A node gave up only uploads whose checks had not begun, and counted only those in what it told its peers.

## Why rounds differed

An earlier script showed that tail in half of its runs. `benchmarks/slow_node.py` shows three reasons.

- **The slow node must be short of what its checks alone need.** Checks go before sums. With the cores 60% busy, sums included, half a core gave a ratio of 1.00. With 86% it gave 1.73.
- **Sites choose their node at random,** so its share of 128 is 32, give or take 5. Near that limit the share decides: three rounds of one run gave 1.75, 2.03 and 1.08.
- **The other nodes must have room.** Six runs at once on one machine halved every core's speed. All nodes then ended at about 28 s, and half a core gave 1.03 to 1.19 on 0.10.1.

## The rule

Each node tells its peers how many unchecked bytes it has, how many it checks in a second while uploads keep it busy, and when its last upload will end by its site's link.
An upload is *held* if the node has not been waiting for its bytes, or if a probe from a peer comes in little faster than they do. Only such uploads move.
One is late if it will end later than the median peer's uploads, and later than it would at that peer, by 1 s and a twentieth of the time so far.

| Version | What went wrong |
|---|---|
| Send on what has waited 1 s plus 1.5 times the longest wait at a usual peer | The prototype. In the simulator it gave 2.75 and 2.18, where the old rule gave 1.59 and 1.33. |
| Unchecked bytes over the last 2 s of checks | Nothing is checked while the first steps arrive, and a node that is not busy shows only its sites' pace. A healthy simulated round of 32 uploads made 44 moves. |
| Bytes for each *busy* second, and late for three ticks in a row | Healthy rounds made about 5 moves. But moved uploads landed on the slow node, which had just made room: 59 moves and 22 s with half a core, against 19 s for the old rule. |
| A node that was late turns away what a peer would end sooner, and an upload that has moved stays for a quarter of its age | 13 to 15 s on five seeds. On real nodes the last receipt still came at 20 s. |
| **An upload that is passed over needs its link for all the rest, after its wait** | 14 s on real nodes. The backlog had been level with the peers', while ten uploads stood still with 10 s of their links ahead. |

A first bound on moves was one for each site and node. It left uploads that came back on the slow node for good.

## Real nodes

`python benchmarks/slow_node.py cores:0.5 --rounds 3` has four nodes of one core, and 128 uploads that need 9.7 s on their links. These ran one after another on a busy machine, with all of that day's other changes.
Each figure is one round's last receipt in seconds, and its ratio to the median node's last. The goal was a ratio of 1.3.

| The last node keeps | 0.10.1 | Now |
|---|---|---|
| All | 13.9 in a warm-up | 14.7 (1.10) |
| Half of its core | 21.9 (1.75), 26.0 (2.03), 14.1 (1.08) | 14.4 (1.03), 14.9 (1.04), 15.3 (1.06) |
| 30% of it | 31.7 (2.48), 25.3 (1.01), 22.8 (1.02) | 23.1 (1.18), 19.9 (1.15), 23.3 (1.11) |
| A tenth of it | | 20.4 (1.19) |
| Half of its link | 29.3 (1.49), 23.4 (1.50), 19.4 (1.08) | 21.4 (1.18), **20.8 (1.40)**, 20.8 (1.28) |
| A tenth of it | | 19.6 (1.12) |
| Half of its disk | | 15.7 (1.01) |
| A tenth of it | | 26.1 (1.10) |

The ratio is lenient: uploads that move late make every node late. And 0.10.1 does not show the tail in every round, for the reasons above.
The healthy run moved 2 of 256 uploads. With half a core, 58 moved in three rounds and their warm-up, and the nodes synced about as much as before.

The earlier script, with six nodes, ran twice beside its control on a host that withheld many of its cores. Its worst rounds gave 1.56 and 1.37 for a limit of 1.5, but the control's gave 1.90. All three were first rounds, at the same time. That settles nothing.
On a quiet machine and the final code, its worst of four rounds gave 1.23, and its control 1.02. That is one run, and 0.10.1 passes about half of them.

## The simulator

The last receipt, in seconds. The sums had a lower priority than the checks in these runs, as they have on real nodes; the simulator does not model that by itself.
Four nodes had 32 uploads of one size, on five seeds. The larger rounds ran once each, at an eighth of the matrices, links, cores' speed and steps.

| Scene | Before | After |
|---|---|---|
| Four nodes, healthy | 12.4 to 13.6 | 12.5 to 13.9 |
| One has half a core | 14.2 to 20.5 | 13.8 to 16.6 |
| One has 22% | 33.4 to 45.5 | 15.4 to 21.4 |
| One has 8% (an earlier version) | 16.4 to 55.0 | 15.7 to 21.0 |
| 16 healthy nodes, with 31 clinics of mixed ranks each | | 25.0, with no move |
| 8 busier ones, all with 40 to 90% of their cores (an earlier version) | 29.5 | 25.9 |
| The same, and only one is slow, with 30% (an earlier version) | 37.2 | 28.2 |
| The same with mixed links (an earlier version) | 39.5 | 44.7 |
| 4 nodes with 150 uploads each, all bound by their cores | 57.7, with 68 moves | 58.6, with 43 |
| The same, and one has half of its cores | 71.5, with 123 | 69.5, with 94 |

With 8% of a core, the last receipts had come after 50 s although the node stepped aside. It did so only at 44 s, and its begun uploads stood still until then.

## What is left

- **A node whose loop takes seconds for a turn** cannot apply this rule in time. Stepping aside stays for that, since a thread can hang up without the loop. In one simulated round where that did not act, the last receipt came at 39 s, against 27.
- **A node with half of its link can step aside,** as its probes queue. Its three peers then take all of its load, which gave the one ratio over 1.3. An earlier round in which it stayed ended at 16.8 s. Untried: a node stays while it moves a third of what its peers do.
- **A slow disk shows only at the end of an upload** of under 32 MiB, which is synced once. An upload that has come whole is not moved, so that too is left to stepping aside. Writing back earlier would show it sooner.
- **A node still steps aside for 60 s,** even after one stall. An idle node cannot tell a stall from a slow link or disk, and one that came back too soon would make its heirs drop their sums. We did not try a shorter time.
- **A move checks and copies the start again,** and its site sends again what lay in buffers. The next node is the site's own choice, and not the one that has the second copy.
- **A second copy on a slow node** is left to the twins of `hedging.py`. On 64 servers, some copies trailed their last byte by 11 to 15 s while both nodes were summing.
- **Resumed uploads still go first.** With mixed links, that may be why the one round above was slower. We did not trace it.
