# A simulator for the real code

## The problem

A real schedule of faults takes minutes, and its seed fixes the faults but not the timing. A refused upload that later counted
needed a freeze, a cap and a thaw in one order, and 1,174 random faults had not found it. Pacing could be tried only on rented
machines. [The manual](../tests/simulation/README.md) says how to use what was built, and has the current figures.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Virtual time | `looptime`; a loop of our own | We read `looptime` 0.9 and did not use it. It gives one loop a fake clock, polls a real selector on every turn, and runs executors on real threads, so their order is not repeatable. It cannot freeze or kill one process of several: cancelling a node's tasks runs their `finally` blocks, which a crash does not. A loop for each process over one queue is about 100 lines. |
| Threads | Run the work at once and deliver it late; greenlets | With the first, a sync takes effect when it begins, so no power cut can fall inside it. Greenlets also run the blocking `Site` and `Admin` unchanged. So the real-process harness's clients serve as they are, and the new upload and download formats cost the simulator one line. |
| Where to cut the network | Above HTTP; at the transport | At the transport. It costs about a sixth of the CPU in aiohttp, and it found a fault in how we use aiohttp. |
| Keeping runs apart | Undo every substitution; fork | A fork from a process that has only imported the code: 40 ms, and no module's state can leak. |
| Full-size times from small data | A scale for each kind of blob; one scale | One, or a node's meters would see a world that does not add up. Sides and ranks shrink by its root, and a rank below 1 trains that share of the matrices. |

Each slice carries its upload's header, 9 kB at the full size. Scaled like the tensors, it would have outweighed the slice five times,
so headers and text are told apart from tensors and keep their size. One size written inline as `64 * 1024` escaped the scaling, and
made 90 slow senders take 192 s instead of 14 s. That looked just like a fault of the policy.

We wanted a seed to cost 0.9 s. The first cost about 8 s of wall time on a busy machine. Two matrices, three sites and one reader brought it to about
2 s of CPU. What is left is flat: 500 to 1,000 real HTTP requests, and no function of the product over 3%.

## A checker that passes is no evidence

The first 16 seeds passed at once, and so did the first 30 with the refused upload's bug planted. Each miss had a cause:

| Planted bug | Found at first | Cause | Then |
|---|---|---|---|
| Acknowledging before the copy | 0 of 16 | The step after a reply was reached only on the native transport, and the trap sat on one node. | 2 of 10 |
| A refused upload is accepted later | 0 of 30, then 0 of 20 | The cap had to be lifted just before the thaw, or the site's next upload won. And the frozen node's clock ran on, so its write to the ledger timed out as it woke. A paused VM's clock often stands still. | 3 of 20 |
| An admin's change is replayed | 0 of 100 | The checker took two calls for overlapping if one began at the moment that the other ended. On a real clock that never happens. | 5 of 8 |

Those rates are with the one fault that each bug needs. It is drawn in about one seed in eight.

## What the seeds found

| Fault | Seen | Mended by |
|---|---|---|
| After a restore from a backup that lacked an upload, the merger and that site's poll failed on a missing key, and the round was stuck. | once in 1,500 | Treating it as an upload with no holder |
| A restore just after a deletion did nothing, since a node that was behind still listed the model. | 3 times in 2,200 | Asking for the model's own status, which is current |
| A frozen node repeated a deletion after the model had been restored under its old id, and deleted it again. | once in 3,500 | Tying a deletion to its revision, like every other change |
| A site that repeated a counted push after its round was over and its token revoked was told `Refused`. | 3 times in 10,000 | Calling that unknown |
| A request whose connection was lost before its handler began was logged as the node's own error. | twice in 1,500 | Taking it as a cut stream |

Three of the five are in backups and restores, which had no faults run against them before. None was in the round itself.

The seeds that were run for 0.5.0 found two more:

| Fault | Seen | Mended by |
|---|---|---|
| A client tested a silence by `now - heard < limit` and slept for `heard + limit - now`. Rounding could make the first true and the second zero. A real clock moves on by itself, but the virtual one stood still, and the seed never ended. | 5 times in 1,000 | One sum for both |
| A frozen node woke and ended the first attempt at a restore while the second was sending blobs. Those were refused, and so was the restore, although the model was back. | seed 201 | Asking whether the model is there before passing that refusal on |

With both mended, seed 7988 alone of 10,000 fails, and the fault is the harness's. Its recorder reads each version with plain requests that it does not repeat, and lost replies
made it fall behind. Sites wait for it, but the admin who rolls back does not. With no push after second 28, that admin alone made the versions up to 14, and version 8 expired as
`keep_versions` says. That admin [now waits too](bugs/rollbacks-outran-the-record.md), and the seed passes to its end.

One weakness stays. If a machine loses power with a request in hand and is back within 2.5 s, the client's probe finds it alive, and
the client waits 20 to 40 s on the dead connection. No real machine boots so quickly.

## Admins' changes, and release 0.3.0

Each subject, such as a site's cap, is a register. From the calls' times and outcomes the checker works out which values it can have had
in any span, and holds versions, refusals and readings against those. That one function covers replays, caps, `min_sites` and the hold.

Random faults seldom hit these moments, so twelve stories aim at them on real processes. `code/stories_on_0_3_0.sh` runs the same stories
and checker on 0.3.0, where every one fails. All pass now.

| Story | Broken on 0.3.0 |
|---|---|
| A refusal while a node holds the upload | refused but counted |
| A rollback left at a frozen node | change out of its time |
| An enrolment left at a frozen node | change out of its time |
| A push after a discard | set aside but accepted |
| A cap after the upload | over its cap |
| A data folder emptied under a node | not repaired in 90 s |
| A backup while the holders are down | backup went back |
| A backup after a deletion | backup went back |
| A backup of an older state | backup went back |
| A restore beside another model | not restored |
| A version made anew after a restore | version reused |
| A ledger from before the kept versions | stale version, and no pull works |

The restore story passed on 0.3.0 at first. The fault needs the other model to have outlived its version in the backup.

## Times

Three real rounds were compared, against a goal of 25%. One matched within 7%, but its links' rate was read off those machines under that load,
so it is a weak test. Given the machines' floors instead, the simulator was under by 34% and 45%. We put that down to uneven machines, which it was not given. We left the costs as the parts' benchmarks give them, since a
factor fitted to so few rounds would predict nothing. For 0.3.0 we ran the commit that had 0.3.0's pacing on a host that can be simulated.

The spread was first run with 500 sites of rank 64, which send as much as the usual 2,000 and simulate far sooner. A slowed node then added 1.4 s
to a rush. With the usual ranks it added 23 s, and 118 s on clinic links, with four times the ledger's writes. Small scenarios hide this. The node took about a minute to [find itself slow](slow-nodes.md).

One timed seed with 2,000 sites gave 27.3 s on one machine and 27.8 s on another. We suspected the real memory that nodes report, but
a timed round never asks for it. The cause was [aiohttp's own reference to the real clock](bugs/simulator-read-the-real-clock.md). Runs of 150 sites
repeated exactly, and every failing seed that we replayed failed again, two of them on another machine.

## Calibration

python -m tests.simulation time benchmark links=clinic tolerance=0.1 link_share=0.125 exchange=304 download=580 gflops=484

| 2,000 sites on clinic links, tolerance 0.1 | Turnaround p99 | Close | Publish |
|---|---|---|---|
| Simulated: 8 nodes, 28 matrices and an eighth of each link, two rounds | 40.9 and 39.7 s | 26.8 and 26.1 s | 29.6 and 29.1 s |
| Real: the same, on nodes of 4 cores | 38.6 s | 24.3 s | 28.6 s |
| Real: the full size, on 64 such nodes | 39.5 s | 22.3 s | 27.1 s |

The costs are measurements of the parts on those nodes, and were not fitted to these rounds. A counted record takes 2.5 ns a value to decode and
3 ns to check, a node's products take 7.5 CPU s a round, and finishing takes 1.3 s a matrix.

Two errors partly cancel: the simulated close is 2 to 4.5 s late, and its publish follows in 3 s where the real one takes 4 to 5. Simulated machines
are also alike and keep their speed, so a round on starved hosts takes longer than it says
([earlier comparisons](earlier-figures.md#the-simulator-beside-real-rounds)).
