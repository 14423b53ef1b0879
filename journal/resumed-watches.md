# A broken watch goes on at another member

## The problem

After any break in its watch, a node read the whole ledger again. That was how it noticed a ledger that had been rolled back or swapped. At 406,000 keys, one member's restart left nodes unready for 14 to 20 s,
and their memory grew from 0.9 to 3.4 GiB.

## What the member must show

| Option | Verdict |
|---|---|
| Its cluster's id, and a revision at least as high as the view's | A ledger that was rolled back and has moved on passes both |
| That it includes the view's [position](named-history.md) | The first plan, and not enough. Heartbeats take revisions and no position. A ledger that lost only those may have used their revisions for facts, which a watch from the view's revision would skip for good |
| Watch from the position, and compare what comes | The position of a quiet cluster was compacted long ago |
| **Its stretches, heartbeats and three single keys as of the view's revision, which must all equal the view's** | Chosen. Every write of facts writes its stretch's key, so this proves the whole state equal. It is one read of a few keys |

The same read is guarded by the node's own last write, which the view may not show yet. The watch then runs on the member that answered.
Whenever the proof fails, the node reads everything and judges it as before. So the proof can only save time, and each refusal has the cause and the words that it had.

A watch is resumed only after its member failed, or after it was found stuck having moved before. A damaged fact, a recovery's first write or a change too large to arrive in time would end a resumed watch again, for ever.
A resumed view is as old as the break until its watch has caught up. So [what deletes by the clock](bugs/resumed-watch-deletes-a-layout.md) must sync first.
SQLite keeps no earlier values, and has no other member, so it always reads afresh.

`tests/ledger/test_resuming.py` gives two real ledgers the same writes, parts them, and swaps one for the other under a node.

## At a million keys

Three nodes and three members shared eight cores of a busy machine. 20 models had 250,000 sites, copied from real ones, and an admin enrolled one more site every tenth of a second. Each member was restarted once.

| Member | The longest that a node was not ready, s | The longest gap between writes, s | The most that a node's memory grew |
|---|---|---|---|
| First | 0 | 0.4 | None |
| Second | 0.05 | 0.3 | 4 MiB of 2,092 |
| Third | 0.18 | 1.5 | None |

## A node's start

A node that starts still reads everything. With pages of 2,000 keys, none of three had started after a minute and a half, since etcd walks all later keys for each page.
The keys are now read in four ranges at once, parted by the first letters of the tables, in pages that double up to 16,000 keys while they come quickly. Eight ranges, or pages of 32,000, were no quicker on four cores.

A node then started in 39 s, so the goal of 10 s is missed. Timed apart on that machine:

| Step | Cost |
|---|---|
| etcd's JSON gateway, and the reader | 43 and 2.5 CPU s, which took 16 s on four cores |
| `View.of` | 12 to 14 CPU s on one core. It was 16 before a cheaper sort and checksum, and one `Tally` less for each site. Turning the collector off gained nothing |
| The checks for migrations, and the first note | 2.2 CPU s |

Starting from the node's own note would save the first row. We did not build it: the second row alone is over the goal, and the note's log would become something that answers depend on.
So the way to 10 s is fewer keys for a site, or a view that decodes a site only when it is asked for.

### A second look, in 0.10.1

`code/node_start.py` copies one real model of 10,000 sites 20 times, to 1,001,845 keys in one member, and times the two large steps.

| Step | Measured | Its floor |
|---|---|---|
| The read, by letters and four at once | 12.1, 14.3 and 12.9 s | |
| By tables, four at once | 11.7, 15.7 and 11.2 s | |
| **By tables, six at once** | 9.9, 11.1 and 12.1 s. Eight took 11.5, 11.0 and 10.0 | `etcdctl` reads the same keys by gRPC in 2.7 to 3.7 s, with 2 to 4 CPU s in etcd where the gateway takes 17 to 35 |
| `View.of` | 9.2 CPU s with a node's settings for the collector, and 11 to 16 without | Decoding the facts is about 1 s of it |

Those reads ran in turns on a busy machine, and each has about 3 s that a node does not pay. Our first guess was a slow reader, but it was `asyncio.run` spelling out the task's result.
Without that, and on a quieter machine, the chosen read took 6.0 to 7.4 s.

The steps add up to about 18 s, so the goal of 10 s is still missed. We did not time a whole start again.
The profile of `View.of` is flat: 22% is the loop and the table of raw facts, 19% the checksums and 20% the models' own tables. Tuning might save a quarter.
gRPC would need a compiled dependency or an HTTP/2 client of our own, on the path by which a node judges its ledger, and would still leave 14 s. So the conclusion above stands.

## Whole runs in 0.10.1

Three nodes and three members ran at `dfba56af`, while other work overloaded the machine's 32 cores. 50 models had 500,000 sites, all enrolled through the API, which made 1,000,781 keys.
Only 100 sites ever uploaded, so the mix of keys differs from that above. An admin kept enrolling sites, with gaps of up to 1.9 s when nothing failed.
Each turn restarted the three members one by one, and then killed and started a node. A round before the first turn and after each start that ended was checked against a float64 sum, with errors of at most 5.3e-8.

| Turn | Load average | The longest that a node was not ready, for each member, s | The longest gap between writes, s | The node's start |
|---|---|---|---|---|
| 1 | 250 to 310 | 0.3, 0.4, 0.7 | 1.8 | 68.5 s, with 17.2 CPU s of its own |
| 2 | 200 to 320 | 2.9, 0.3, 0.3 | 4.8 | 69.4 s, with 14.2 CPU s |
| 3 | 190 to 400 | 0.1, 0.1, 3.3 | 6.6 | Not ready after ten minutes, when we stopped it |

- **Under 1 s for a member's restart** is met in seven restarts of nine, and missed in two. No node read the whole ledger again.
- **No lasting memory** is met. Across a restart a node grew by at most 8 MiB of about 1,820.
- **A start in 10 s** is missed. The node's own CPU time alone is over that.

The start that did not end shows a weak spot, which is not mended. A test in `tests/ledger/test_leaving.py` is expected to fail for it. `EtcdLedger.snapshot` drops all that it has read when one call leaves its member, or when compaction passes its revision.
In the first eight minutes the node began again 25 times: 24 because a member was slow or was left, and once for compaction. The other two nodes lost their member again and again meanwhile, and the admin's calls stalled.
After ten minutes a second node fell back to a whole read, which failed in the same way, so the cluster had no storage quorum. That lasted until we stopped it, a minute after killing the first node, with the load down to 160.
We could not tell how much of that the repeated reads caused, and how much the machine's load. A read that keeps its pages and goes on at the same member might outlast a stall, but not a compaction.
