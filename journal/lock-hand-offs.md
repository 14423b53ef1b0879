# What a large node's loop waits for

**In a rush, the loop runs for 28% of the time and waits for the interpreter's lock for 66%. It is never idle.** One trip to a thread is gone, for a gain that is within the noise.
Giving the intake cores of its own gained nothing. All four goals for uploads are still missed.

## The problem

One node of 8 cores took in about 1,600 records a second, and used 4.3 cores. We had [inferred](checks-in-workers.md#what-stands-in-the-way) that the lock's hand-offs were the cause, and had not measured it.

This time we sampled the system call that the loop's thread was in ([the script](code/loop_waits.py)), and the scheduler's counts, for 4 s of `large-node --sites 500 --rounds 1` on a quiet VM of 32 AMD EPYC cores.

| | Records a second | The loop runs | It waits for a lock | It is idle | Other threads that wait for a core |
|---|---|---|---|---|---|
| As it is | 1,488 | 28% | 66% | 0% | 1.9 |
| With all sums put off until the close | 2,803 | 48% | 46% | 2% | 1.1 |

Sampling costs some speed. The uploads were spread evenly over the steps: 20 at the checks, and about 9 each at the socket, the sync and the ledger. So no one step is the limit.

## The roofline

| Bound | ms an upload of 28 records | Records a second |
|---|---|---|
| The goal, on 8 cores | 22 | 10,000 |
| The checks, hashes, writes and requests alone, on 8 cores | 27 | 8,300 |
| Those and the float64 sums, on 8 cores | 67 | 3,300 |
| The time for which the lock is held, on one core | 8 | 3,500 |
| Measured | 17 of the wall's clock | 1,600 |

So the goal is out of reach even without sums, and a perfect node would be twice as quick as this one.

## Each attempt by itself

The same load, one run for each figure. Each table is one VM, on which the variants took turns. The same code varied from 1,515 to 1,725.

| Change | Records a second | The same, while the host withheld cores | Verdict |
|---|---|---|---|
| None | 1,591 | 1,009 | |
| The header is written with the first run, and **long slices of the own disk take one trip and no join** | 1,726 | 1,085 | Only the second is kept. Each saves a trip, and we did not time them apart |
| And steps of 4 MiB in place of 2 | 1,895 | 1,361 | Not kept. It doubles each large upload's buffer, and what a slow site sends again when its node dies |
| Or batches of uploads up to 4 MiB in place of 1 | 2,041 | 814 | Not kept. Such an upload could no longer resume at another node, and national uploads are too large to gain |

We took the header's change back in `d674c9ce`. A running upload showed no offset until its first run had come, and a test of deletion that waits for one failed. **Every figure of the new code in this note includes that change.**

The last two rows change only `STEP_BYTES` and `SMALL_UPLOAD_BYTES`. They suggest that a trip costs more than its bytes, so a step that grows for quick senders alone is the thing to try next. It needs a place in the memory plan.

We then guessed that the sums slow the hand-offs by filling every core, since a thread that is woken for the lock must first get one. [The prototype](code/spared_cores.patch) begins no sums on as many cores as there are checks at hand, up to a limit.

| Change | Records a second | Turnaround p99, s |
|---|---|---|
| None | 1,725, 1,640, 1,515 | 10.1, 10.7, 11.5 |
| Up to three cores are spared | 1,518, 1,682, 1,663 | 12.6, 11.6, 10.9 |
| Up to five | 2,121, 1,863 | 10.4, 11.4 |
| None are, but the sums' threads have `SCHED_IDLE` | 1,751, 1,552 | 11.0, 12.1 |

**The guess was wrong.** With five cores spared the goal's figure rises by a fifth, but only because the sums move past the close, and no site is ready sooner. With four spared, the loop still waited for 55% of the time.

## What we did not build

| Idea | Why not |
|---|---|
| Read the body past aiohttp's parser, into a run's own buffer | The two copies had about 8% of the loop's CPU time in this profile, on a busy Xeon, where we had reported a fifth. The parser cannot be told to skip bytes, so the connection would have to close, or its private state be replaced |
| Wake a pump once for each turn of the loop | Waking pumps is 11% of the loop's CPU time here, and 3 to 4% in a crowd. It would delay every write by a turn |
| One native call for a write and its two looks at the free room | It saves 3 of about 65 hand-offs, and the fault tests reach the disk through those calls |
| Fewer requests or events for each site | In a crowd the loop takes 2.5 ms for a site's upload and 1.7 for its download. No function of ours has over 4% by itself |

A national node gains little from any of these. Its cores are full of products, and an upload of tens of MB pays the fixed costs only once.

## In turns with the release

`54fc1d94` under today's load and `dfba56af` took three turns on one such VM, with `--rounds 1 --seed 1 --full-checks 0`. Every merge passed its probes, at 5e-8 or less.
The VM waited 103 CPU s for its host in the release's second turn, and at most 7 in the others. `sites-2000` had 8 cores, and ran beside `large-node`.

| Goal | Measure | `54fc1d94` | `dfba56af` |
|---|---|---|---|
| `large-node --sites 600` | Records a second | 514, 357, 538 | 1,571, 1,626, 1,635 |
| | The node's CPU for an upload, ms | 120, 139, 109 | 68, 67, 67 |
| `stand-in` | Turnaround p99, s | 30.9, 30.6, 32.4 | 32.5, 27.4, 14.8 |
| | The nodes' CPU, s | 404, 359, 364 | 366, 329, 253 |
| `nodes-24 --sites 1500 --upload-tolerance 0` | ms an upload | 39.7, 37.2, 36.7 | 31.8, 28.4, 28.0 |
| The same with `--nodes 3` | ms an upload | 22.3, 29.7, 22.9 | 17.0, 16.8, 14.4 |
| `sites-2000` | Turnaround p99, s | 12.8, 21.1, 12.7 | 11.5, 11.5, 10.4 |

- `large-node` is where it was before these changes, so their gain is not proven.
- `stand-in` still has [rounds of two kinds](stand-in.md), and took 22.2 s on another VM. Its quickest round shows that the nodes can come near the goal when the shared disk keeps up.
  We tried to bound the cost of third copies by making none, and that run gave no figure, since the benchmark waits for them.
- 24 nodes cost 0.76 of what they did, and 1.7 to 1.9 times what 3 do. The benchmark called its load a limit in every run of those and of `stand-in`.
- `sites-2000` is quicker than on `54fc1d94`, and slower than the 8.5 to 9.9 s of 0.7.0. That release had 12 cores and the VM to itself, and its sites named no training. We did not run it again.
- `sites-50000` did not run on that VM, for lack of time. At the 4.4 to 6.4 ms that an upload costs one node, and 2 ms for a download, four nodes would need 80 to 100 s.
  A try on four cores of a machine whose load was 260 to 470 gave no figure. Its starved nodes all lost their leases at about 29,000 uploads, and we stopped it.

## 50,000 sites

`sites-50000 --seed 1 --rounds 1 --full-checks 0` ran in two turns on a quiet VM of 32 AMD EPYC cores. The release had today's load, with training ids. Every error was 4e-8 by the probes.

| | Turnaround p99, s | Uploads, merge, downloads | The nodes' CPU for an upload, ms |
|---|---|---|---|
| `54fc1d94` | 177.9 and 166.5 | 145, 4, 29 and 134, 3, 30 | 12.5 and 11.5 |
| `6a1b691d` | **112.1 and 108.3** | 76, 4, 32 and 75, 3, 31 | 7.1 and 7.0 |

The goal of 60 s is missed. The uploads gained, and the downloads did not. The four nodes used 500 CPU s, which is 1.1 cores each, so each is held to about one core by its interpreter.

## What stands in the way

Every thread of a node takes turns at one lock, and the loop needs it about 800 times a second. No change that leaves one process behind the port has gained more than a quarter.
The way on is [several gateway processes](checks-in-workers.md#the-options), which also sets the limit for crowds.
