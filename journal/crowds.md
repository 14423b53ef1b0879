# What grew with the crowd, and what still holds the lock

## The problem

Ten times the sites at one node took 14 to 17 times as long, against a goal of 11. The stand-in took 0.65 of 0.4.0's time, against a goal of half.
Unless a table says otherwise, figures are single runs on 4 to 10 cores of a busy machine. Trust the counts more than the seconds.

## Where a tiny upload's time goes

`bench --sites 1000 --width 128 --ledger etcd --rounds 1 --pulls 0` took 17.4 s with the node on one core, and no less for each site on ten.
Of that core's 17 ms a site, the loop had 9, the checks 4, the merge 2, and sockets, disk and syncs 1 each. The products and bytes need 0.2 ms.
A site makes over seven requests, at about 1.2 ms each, and no function of the loop stands out. On ten cores the threads also slept 260 times for each site.

We counted a node's releases of the interpreter's lock by line, with a wrapper around `PyEval_SaveThread`. Outside the loop, the hashes of parts
made 57 for each tiny upload, and listing `blobs/` 9, which grows with the blobs. With four nodes, SQLite's watch made a fifth of all.

## What was superlinear

| Cause | Sign | Change |
|---|---|---|
| With 20,000 open files, 5,000 sites could wait. The rest were sent away for up to 50 s, and so heard of the version late. | By the plan's numbers | A node keeps a quarter of a large limit for itself, where it kept half. 12,500 can wait. |
| All sites heard of the version in one turn of the loop. Their requests then took so long that they probed, gave up and asked again. | 4,000 sites made 13,649 range requests and 3,205 probes, in 13.6 s | 32 are told in a turn, and a download under 256 KiB uses one connection: 8,040 and 94, in 8.1 s |
| Polls lasted 25 s at most, so their rate grew past 2,500 sites | | Up to 50 s. A paused node can hide for that long only from a crowd of 5,000. |
| The folder's listing let go of the lock for every blob | Up to 10,000 releases a second, by its pace | 64 blobs are looked for in turn, and the folder is listed once one is missing |
| The load's own collector walked all its sites' connections | Stalls of 2 s at 4,000 sites and 9.5 s at 10,000 | It is off while the clock runs: 0.2 s at 4,000 |

Parts of up to 16 KiB are now hashed in steps that keep the lock. That takes 30 µs in place of 7 for 13 kB. With the new look at the folder, side by side,
it halved the sleeps of the checks, and 1,000 sites took 25.2 s against 29.9 s. With all the changes, 4,000 sites took 71.6 s and 86 CPU s, against 83.5 s and 114.

A site still costs more in a larger crowd: 2.7 polls and 1.8 refusals at 4,000, against about 1.4 and 1.1 at 1,000.

## The stand-in

Round 1, in turns on a quiet VM of 32 AMD EPYC vCPUs, with `--pulls 0 --full-checks 0`.

| Turnaround p99, s | Three runs |
|---|---|
| c189465 | 21.6, 18.5, 16.2 |
| With the changes above, and a watch of SQLite that rests while the node is busy | 18.5, 20.4, 17.2 |
| **That, and `up` divides the cores among its nodes** | 18.0, 17.5, 16.7 |
| That, with two threads for checks and two for the disk | 17.4, 16.5, 16.4 |

Only fewer threads show, and barely. The watch's thread sleeps 4,000 times where it slept 11,000, which does not show in the round.
With eight nodes the loop holds 71% of the lock's samples. Its dearest parts are uvloop and the delivery of received bytes (17% of the loop), waking the pumps (9%) and waking threads (4%).

## What lost

| Idea | Finding |
|---|---|
| Two threads for checks and for the disk | The last row above. Wide matrices need more, and a rule by width would gain 5% at most. |
| One native call to hash a run of parts | Not built. With no hashing at all, two nodes and 500 sites took 8.4 and 6.9 s, against 9.9 and 6.9 s. It would also be a BLAKE3 of our own. |
| [No wake-up of the pump](code/dry_links.patch) for a read that could only wait | 14% fewer wake-ups, and 8.4 s against 8.5 s for 600 sites |
| [Spacing refused sites](code/paced_returns.patch) by the rate at which the cluster has served them | A quarter fewer refusals, but 72.1 s against 71.6 s at 4,000 sites, and 239 s against 194 s at 10,000, side by side. The last sites stay away too long. |

## Where it stood

[Later changes](short-calls.md) have the newest figures. **Both goals were missed.** These ran in turns at 89fc9a8, on 10 cores of a busy machine, with `--processes 5 --full-checks 1 --seed 1`.

| Sites | Turnaround p99, s | CPU, s | Polls a site | Refusals a site | Probes a site |
|---|---|---|---|---|---|
| 1,000 | 21.2, 15.4, 17.8 | 28.5, 21.7, 23.5 | 1.3, 1.4 | 1.1, 1.2 | 0.7, 0.8 |
| 10,000 | 293.6, 194.0 | 374, 242 | 4.5, 3.4 | 3.4, 2.0 | 1.8, 1.1 |

The counts for 1,000 are of its last two runs. Each run of 10,000 took 13.9 and 12.6 times the run before it, and 13.1 and 11.2 times the CPU. Downloads now grow
10 and 11.4 times. What is left is that polls and refusals come at a steady rate, so each site pays for more of them in a longer round.
A poll that is kept alive by a byte now and then is still untried.

The stand-in was not timed again beside 0.4.0. Its 17.5 s in round 1 is about 0.58 of the 30.2 s that 0.4.0 took in round 2 on another day.
The loop's Python for each request is the limit, and only a free-threaded Python has reached half.
