# A node under a crowd

## The problem

With 20,000 sites at one node, uploads slowed to nothing at 15,000 to 17,000, in two runs of two. Calls to the ledger timed out, and the loop was full.

Unless a table says otherwise, figures are single runs on a shared machine of 32 cores, at loads of 30 to 220. Trust counts and CPU time more than seconds.

## The cause

We read the node's counters every 10 s. That run did not stop for good, but it took 511 s, at 18.9 ms of the loop for each upload where 3.6 are needed.

| Uploads so far | Uploads a second | Polls a second | Refusals a second |
|---|---|---|---|
| 6,800 | 102 | 333 | 0 |
| 11,400 | 77 | 551 | 12 |
| 13,200 | 4 | 648 | 489 |

When all 20,000 came at once, 1,300 were accepted in 150 s, and the node ended up 87% idle. There were five causes.

1. **Polls grew with the crowd.** A client asks for 20 s at most, whatever the node would like. So 12,500 waiting sites made 625 polls a second.
2. **A turn of the loop had no bound.** A refusal takes one turn, and an upload or a ledger call takes many. The longer the turns, the larger the refusals' share.
3. **A refusal cost 0.62 ms**, a sixth of a tiny upload.
4. **The times of return were wrong.** Their fixed rate capped the first row at 100 a second. A site that never heard its answer went to the back, and left its place empty.
   Any 503 but `busy` asked for 1 s, so a fault brought the whole crowd back at once.
5. **With TLS the backlog stood at 5 s**, which is a client's patience. Each handshake was made for a client about to leave, and each waiting client added a second for its probe.

## What each change gains

`tests/simulation/test_crowds.py` has one node with a loop 16 times slower, and a sixteenth of 20,000 sites. They arrive at three times its capacity, which alone would take them in 59 s.

| One seed each, for 240 s | All accepted, s | 99% ready, s | Longest without a ledger write, s |
|---|---|---|---|
| All changes | 75 | 125 | 1.3 |
| Without held polls | 191 | Not reached | 1.3 |
| Without turns for requests | 69 | 125 | 8.8 |
| Nor for connections | 120 | Not reached | 43.7, and it lost its lease |
| Without the door | 75 | 125 | 1.3 |
| All changes, with TLS | 77 | 127 | 1.1 |
| That, with handshakes in order | 96 | 147 | 1.1 |

There the crowd waits mostly in the backlog, so few are refused and the door shows nothing. The simulator does not make handshakes wait for a core.

| On real processes | Before | After |
|---|---|---|
| The loop's time for a refusal, with the door | 0.62 ms | 0.12 to 0.14 ms |
| Uploads a second while 20,000 sites arrive at three times the capacity of 150, with only the door added | 25 to 48 | 84 to 97 |
| 5,000 uploads of 15 s each to three TLS nodes, with only the newest-first order added | 2 to 8 a second on a node, and no sign of recovery in 72 s | All in 157 s, after a bad first 45 s |

In that last load, neither the bound on waiting handshakes nor the client's leaving out its probe helped by itself. We kept both, since one bounds a pump's turn and the other saves
a handshake, but measured no gain from either alone. The same holds for the slower looks at lingering sockets.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Fewer polls | Longer ones; a 1xx answer now and then; spaces before the JSON | Spaces. Proxies allow 20 s of silence, and 0.6.0's client counts only a body's bytes as life. They take 5% of the lock at 12,500 sites. An error can then only cut the connection. |
| Ledger calls first | A loop of their own; short turns | Short turns. The view lives on the node's loop, and uploads need short turns as much. |
| When a refused site returns | After the number away over a rate; in the first second that has room | The second. With the first, a lump of returns made another, and a node took 24 uploads a second in between with 9,000 sites away. |
| At what rate | The best ever served; the present one | The present one, with refusals counted as work. By the best, a node that had slowed made 3.7 refusals for each upload. |

## Wrong guesses

- We expected short turns and paced returns to do, and left the door out. At three times the capacity the refusals alone then filled the backlog.
- Newest-first is worse without TLS: 107 s against 75 s in the simulator. The newest connections are probes, which keep the requests before them waiting.
- A node books a site even if it then goes to another. Tripling the rate for that changed nothing on four simulated nodes, so it is left out.
- Reading up to 8 MiB of the ledger's watch in a turn did not keep it in step while 20,000 uploads were deleted.
- Part of the collapse is the load's own. A process that plays thousands of sites misses their timeouts, and one pair of addresses ran out of ports.

## Running totals

A third copy, an upload after an exclusion, and an upload past the deadline each walked the whole round. `rounds/state/totals.py` now follows the uploads one by one, and starts afresh
after an admin's change. A test counts the lines of Python that one more upload runs at 10 and at 1,000 sites. Exposure was never on that path: it is worked out once the round is closed.

| ms of the three nodes' loops, one run each | 0.6.0 at 1,000; 10,000 sites, on a busier day | With the totals |
|---|---|---|
| A plain upload | 12.0; 7.3 | 7.1; 9.5 |
| A third copy | 13.9; 66.9 | 4.1; 3.9 |
| An upload after an exclusion | 15.3; 52.0 | 6.9; 16.5 |
| An upload past the deadline | 13.3; 28.7 | 6.0; 17.6 |

The last two rows are of 150 uploads, and include what the admin's change costs once.

Still walking every site on the loop are `/metrics`, `status`, the round's report, the publish, and each merger twice a second while a node is down.

## Where it stands

The first three rows ran side by side, while the machine's load rose from 12 to 150. The last ran earlier, at 40 to 60. Shares are of the rate without a crowd.

| One node | 2,000 sites | 20,000 sites | Times |
|---|---|---|---|
| `exactmerge bench`, turnaround p99, with the default retention and the merge checked | 18.3 and 23.0 s | 200.6 s | 11.0 and 8.7 |
| `benchmarks/crowd.py --offered 3` with 0.6.0's client: goodput; ready p99 | 87 and 84%; 16.3 and 17.9 s | 79%; 187.8 s | 11.5 and 10.5 |
| The same with TLS and the new client | 80%; 20.3 s | 68%; over 300 s, with 8 warnings | |
| The same with TLS and 0.6.0's client | 71%; 26.5 s | 39%; over 480 s | |

With `keep_uploads` 0 and three load processes that also coded the uploads, the first row was 20.8 and 18.1 s against 257.7 s.

An earlier form, without the changes for TLS, ran in turns with 0.6.0 on a quiet VM of 32 AMD EPYC vCPUs, four loads at once. 2,000 sites took 22.5 to 24.3 s against 26.5 to 29.6 s.
Middling crowds gained nothing in single runs: at three times the capacity, 3,000 sites got 64% against 77%, and 6,000 with TLS got 59% against 60%. At ten times those got 49% against 62%.

Small federations and large uploads pay nothing that we can measure. Side by side with the code before, 20 sites took 9.0 CPU s a round in both, and 100 sites on two TLS nodes took 9.2 against 9.3.
On that VM such rounds took 7 and 9% longer, in a run whose floors were also 30% slower.

None of these rows has been measured in turns with 0.6.0.

## The watch after a large deletion

A round's uploads leave the ledger in one write. For 20,000 that put the watch out of step in two runs of two. We blamed the write's size, and meant to delete in batches.
The cause was that the node asked etcd for fragments. A message that is large enough to be cut takes etcd far longer, and a node waits only 3 s for a watch that is behind.

| Keys deleted at once, on etcd 3.4.23 | Until the watch has them, with fragments | Without |
|---|---|---|
| 10,000, which are not cut | 0.40 s | 0.38 s |
| 20,000 | 4.73 s, with 5.0 CPU s in etcd and 0.08 in the watcher | 0.60 s |
| 50,000 | Not run | 1.50 s |

The node now asks for whole messages, which also covers the deletion of a model. The ledger's contract has a test with 80,000 keys, which failed before and passes on 3.4 and 3.5.
At 30 µs a key, the 3 s would be reached again near 100,000 uploads in a round. A whole round of 20,000 has not been run to its publish since.

## A crowd with TLS

[The line](upload-line.md) later replaced most refusals, and that entry says why a handshake was so dear.

Twice, 20,000 sites came to one TLS node at 400 a second, from five or six load processes, at machine loads of up to 130. The first run accepted 15,530 in 360 s.

| In the first run | New connections a second | Uploads a second | The loop | The node's other threads | Each load process |
|---|---|---|---|---|---|
| From 28 to 93 s | 1,200 | Not known, as `/metrics` timed out | 0.4 cores | 1.9 | 0.8 |
| From 200 to 255 s | 260 | About 50 | 0.4 | 1.4 | 0.4 |

- In the rush of both runs the node had all its 15,000 connections open, and the kernel's backlog was full. Newest-first then cannot reach a new caller, which is the likely reason that one waited over 15 s.
  The load was near its limit too, so this phase does not tell the two apart.
- Afterwards the load used half as much CPU, and the node still made five handshakes for each upload. A refusal is booked at 1/25 of an upload, which is true of the loop but not of a handshake.
- Not tried: dropping given-up connections from the middle of a full line, and resuming TLS sessions. [Later attempts](full-node.md) showed that the cause is the lack of places.

## An independent check of the flood's test

The new `test_a_site_that_floods_a_node_is_told_to_retry_and_holds_up_nobody` is stricter than the old. It has the same 50 requests, the same time limit and the same checks afterwards.
It asks for 503, `busy` and `Retry-After` from 46 requests in place of one, and that exactly four are held. It drops only the claim that the last request is among those refused, which nothing promises.

## Polls that came back too soon

After an outage of 40 s, the last site of the simulated crowd was ready at 159 to 166 s, by the seed, and its test allows 164.2.
For 20 s after the publish, sites became ready at half the later rate, while those without a place came back and were refused again.
In four seeds, a shorter pause gave 169 to 172 s, and a longer wait for a turn 161 to 164. A pause a quarter longer gave 159 to 163, and is kept.
