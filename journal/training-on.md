# Training on through a round's transfers

**Problem.** A site idled from its push until the next version, and lost all its work if it missed the close. In
`python -m benchmarks.overlap busy --no-overlap`, sites idle for 59% of a round before any fault. In `race --no-overlap`, two slow sites of five
counted in none of 6 rounds. The goal was under 1% idle. This entry is about the trainer; [another](carried-once.md) shows that no step counts twice.

All times are from a shared machine of 32 cores at a load of 40 to 70.

## Where the switch goes in the user's loop

| Option | Verdict |
| --- | --- |
| Run the loop's body twice a round, once until the push and once until the version | No switch under a running trainer. But every other `push` would not push, and a schedule of rates would restart twice. |
| One pass from version to version, with the push inside it | The callback would need the count of examples before the user gives it. |
| One pass from push to push, with the switch inside it | Chosen. Existing loops run as they are, and each pass is one upload, so each example is claimed once. |

A trainer cannot take new parameters between two steps, nor forget steps that it has counted. So new settings, dropped work and a rounded base
all take one other way: the pass ends, its push sends nothing, and the round begins again by the ordinary load, which also serves a restart.

## The optimizer at a switch

A new head orders and signs its components anew, so Adam's moments belong to other rows than before. We guessed that forgetting them would be best.
`code/switch_state.py` has 8 sites take 24 rounds of 16 steps at 2e-3, with 8 steps before each switch. It ran when a fixed half of those was carried.

| The moments are | Held-out loss, seeds 0, 1 and 2 |
| --- | --- |
| Kept | 2.145, 2.139, 2.144 |
| Forgotten | 2.154, 2.138, 2.140 |
| Reduced to the second, averaged over the components | 2.159, 2.151, 2.153 |
| **Turned** by the rotation nearest to the new A times the old A's transpose | **2.129, 2.125, 2.126** |
| No step is ahead, as if transfers took no time | 2.106 |

Turning gains 0.016 over keeping, in each seed about alike. The second moment is turned by the rotation's squares, which keeps it positive.

## Not every site should train on

An upload still has the site's planned steps. So a site with a minute's work in a round of twenty would take every step on the old version, and gain no time.
With all 16 steps ahead, 24 rounds ended at 2.158, which fresh steps reach in 15.3 rounds (one seed). Training on must then make rounds 1.57 times
as frequent to pay. A site that computes for a share c of a waiting round gets at most 1 / (1 - c), so it pays from c = 0.36. Hence a site waits if it idled for over 60%.
With a deadline the rounds' length is given, and a site trains on only if its steps do not fit.

One case is left. Without a deadline, a site that is up to 2.5 times as fast as the one that closes the round trains on for no gain.

## When late work goes

A slow site counts only if it pushes before its steps are done. At first, late work went as soon as the next version was in. Slow sites then took
places from fast ones, which were late in turn. From that we reasoned that with twice as many sites as `--close-at`, each round would close as it opened, with a step or two in each upload.
So late work now waits until it holds half of a round's steps, a quarter after two misses, and a sixth after three.

| `benchmarks.overlap race` | Three times slower | Twice slower, on a quarter of the link | A round |
| --- | --- | --- | --- |
| Without overlap | 0 of 6 | 0 of 6 | 23.6 s |
| Late work goes at once | 6 of 12 | 5 of 12 | 14.3 s |
| It goes once there is enough | 7 of 15 | 6 of 15 | 15.2 s |

## A thread, and the interpreter's lock

A process would never hold the lock, but would have to hand over gigabytes of weights, and could not use the caller's `Site`. The heavy work is native already, so we tried a thread.
`code/switch_lock.py` runs the worst trainer for that, a loop of tiny torch calls, beside the transfers of one 27B layer at rank 16.

| Beside the loop | CPU s | The loop is blocked for | For 62 layers, of 20 minutes |
| --- | --- | --- | --- |
| Coding and sending | 0.05 | 0.02 to 0.03 s | 0.1% |
| Fetching and decoding a large patch | 3 | 0.21 to 0.40 s | 1.1 to 2.1% |
| The same, once two copies and a scan in C let go of the lock | 3 | 0.09 to 0.16 s | 0.5 to 0.8% |

What is left comes in about a thousand waits of 0.1 ms, and the largest holder in a profile is HTTP. A GPU with kernels queued should not notice those, which has not been measured.

## The pause

Each push and each switch checks that the frozen weights are unchanged. That was BLAKE3 on the host, so at 27B it would have moved 54 GB off the GPU four times a round.
Each device now sums rows of words with random weights, and only the sums leave it. The hash must be the same on every device, since a Trainer moves the model.
On a CPU that cost 0.6 s a GB where BLAKE3 took 0.26, until one `einsum` replaced torch's three passes.

Carrying stays on the host: 3.4 CPU s at rank 16 and 22 at rank 64 for all of 27B, spread over the cores.
`python -m benchmarks.switch` times the whole pause. With 62 layers a sixteenth as wide, on a CPU, it is 3.5 s at rank 16 and 6.4 s at rank 64.
A CPU site with 189 M weights in float32 paused for 3 s a round, before the `einsum`.

## The result

Three sites, rounds of 40 s, and one of three nodes killed during the uploads of the fourth of 8 rounds. Each step is a real one of a tiny model, and then a wait of 0.5 s that stands in for a GPU.

| Run | In transfer | In steps | `idle_share` | Uploads that counted | The export's error |
| --- | --- | --- | --- | --- | --- |
| The first, with a first round that was overdue as it began | 52% | 99.04 to 99.15% | 0.1 to 1.0% | 20 of 24 | 4.6e-8 |
| `benchmarks.overlap busy --rounds 8` | 46% | 99.17 to 99.23% | 0.1 to 0.6% | 24 of 24 | 5.3e-8 |

In a run before those, the download alone took a whole round, by mistake. Sites still idled for under 0.5%, but only one of three counted in each round.

## The loss by the wall clock

By a clock of steps, with half of each round in transfer, carrying reached waiting's final loss of 2.189 in 70% of the time, and ended at 2.138. With real processes and links
(`benchmarks.overlap learn`, three sites and three seeds) it took 67% of the time, and ended at 2.205 against 2.326. We expected a waiting site to compute for the 56% that transfers leave.
It computed for 31%, since the margin before the deadline is large in a round of 24 s. In all six runs the first round, whose deadline the benchmark sets as it begins, counted only one site.
The sites [heard of that deadline too late](programme-as-a-user.md), under both rules. The runs were not repeated after the mend.

## Private training does not overlap

An upload could hold exactly its planned steps. But steps before the switch are carried only in part, so the update's norm would show how many those were, and
that depends on the records' lengths. A planned split would mend it, and would gain nothing: a private site's steps are bounded by its budget, and are planned to fit.
