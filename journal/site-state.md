# What a site keeps between rounds

## The problem

A site of 0.3.0 rewrote its shared base in every round: 7.5 GB for a Learner, and 15 GB for `pull`. With [the grid](grid.md) the
originals never change, but the cells are 3.8 GB, and 8% of them age or move in each round, so every page of them is dirty.
A Learner should write under 1 GB a round, and a site has about 190 CPU ms for each matrix before it falls 3 s behind its link.

## Options

For one matrix of 4096 x 4096, from timings of the parts. Writes are for the cells of 224 matrices.

| Way | CPU ms a round | Written a round |
|---|---|---|
| Write the cells in every round | 25, and the write | 3,760 MB |
| Keep the grid coded whole | 25 + 80 + 95 | up to 1,000 MB by round 100 |
| Write them in every sixth round, and apply the patches again (first built) | 87 | 690 MB |
| **In every twelfth, and apply traces again** (a Learner) | 77 | 410 MB |
| **In every sixth, with traces** (`pull`) | 53 | 730 MB |
| Keep the cells in memory | 25 | Nothing, but 3.8 GB of memory, and a restart needs one of the above |

A patch is slow to apply because its contexts need a pass over every cell. A trace lists the cells that moved, in 1.8 times the bytes,
and takes 8 ms. The matrices take turns to be written, so no round is slower than another. Files are named by hash and only
the outcome is checked, so there is still no index that could disagree with them, and nothing to sync.

The decoder knows the positions that moved, so a Learner gets those and their new values in 6 ms. Finding them by comparing the
grids and rounding the whole matrix had taken 38.

## Upgrading

A workspace of 0.3.0 has a patched base and not the originals, so it fetches those once. Building the grid on each model's last dense base
would have saved that, but would tie every later version to one that retention should be free to delete. Old versions need no
conversion: a result with a base of its own and no grid is also what the new format allows. The test builds both earlier releases from
the repository's history and stops them in mid-round, since stored fixtures would pin their ports and could not show an old client's refusal.

## At full size

`benchmarks/pull.py` at 100 Mbit/s on 4 cores of an otherwise idle VM, versions 2 to 5 of a model in each of three runs. A version takes
about 8 s to arrive. The seconds are from the last byte until the site is ready: the median, and the worst.

| | Weights in memory, as a Learner | `pull` |
|---|---|---|
| Pieces handed on when their request ends | 2.5 (3.1) | 8.5 (11.5) |
| **Each piece as soon as it is whole** | 0.7 (2.3) | 6.9 (13.0) |
| CPU s | 25 to 35 | 39 to 49, and once 71 |
| Written | 0.61 GB | 8.55 GB |

We had looked for the time in the decoders. Part of it was in the download: four requests of 6 MB share the link, so the cores idled for
2 s at the start, and got the last sixth of the matrices all at once. That never showed at 535 MB.

`pull` missed the 3 s. Its CPU time alone was 11 s on 4 cores, and it must sync 7.5 GB, which took the same work from 12 to 18 s. It was
ready about 13 s after the start on an unpaced link in 0.3.0 too: the download has shrunk past it. The next section takes that up.

A Learner's time grows by about 2 CPU s a version until it has 5.5 traces a matrix, in version 12. We measured only up to 3, and expect about
1 s more by then. Its first grid is written whole, 3.8 GB, once.

Applying all of a matrix's traces in one pass over the cells gained a tenth, and was dropped. We had taken that pass for the main cost,
but decoding the lists and scattering them is most of it.

## A quicker `pull`

The roofline has three parts, which overlap, and 11.5 s to fit in: 8.5 of download and 3 after it.

| Limit | Needs | So |
|---|---|---|
| Cores | About 115 ms a matrix: patch 25, fold 23, head 21, 2.5 old traces 14, copy to the page cache 15, hashes 10, new trace 7 | 6.5 s on 4 cores |
| Page cache | Originals 7.5 GB, cells 3.8, and 7.5 for each start that is cached | 19 GB with one start, 26 with two |
| Disk | 7.5 GB synced, and 0.7 more that is not | 0.7 GB/s or more. At 0.5 GB/s no code can meet the target |

We had expected the time in the fold, and meant to fuse its passes. A profile showed 54% in the kernel, mostly at the first touch of
fresh pages: 22% clearing arrays, and 15% copying into the page cache. A VM that hands free memory back to its host pays twice for each.
And a trace of system calls showed a cost that no CPU figure had: deleting the old start after the switch took 0.15 s for 0.6 GB,
so about 2 s at full size, on a disk that is told of freed blocks at once.

Each change by itself, on a busy machine, so in CPU time. Whole pulls are of 18 matrices, and the mean of four versions.
Parts are of one matrix, and the best of 25.

| Change | Without | With |
|---|---|---|
| Drop the old matrix from the page cache just before writing the new one | 3.2 s of system time | 1.35 |
| Each thread keeps its cells and its folded matrix, and patches in place | 1.6 s of system time; fold 27 ms, trace 7.4 | 1.35; 24, 5.3 |
| Another process closes the old start's files last | 0.33 s after the switch | 0.11, which does not grow with the shards |
| A shorter loop for rounding to normal bfloat16 numbers | fold 31 ms | 27 |
| The patch's table of frequencies in AVX-512 registers | patch 29 ms | 24 |
| All of them | 3.1 s user and 3.0 system | 2.85 and 1.35 |

At full size, in one run on a quiet machine, versions 2 to 5 were then ready 3.0, 8.7, 2.8 and 4.9 s after their last byte, for
32 to 37 s of user time and 5 to 6 of system time. The median fell from 6.9 s, measured apart, to 4.0, and still misses the 3 s.

Only the first and third are well clear of the noise. Dropping pages changes no file, and mapped ones stay, so a trainer that has the
old start open loses nothing. The old start's disk space comes back a moment after the pull returns.

What lost:

- Replaying a trace natively gained nothing by itself (7 ms either way), and [has gone](small-cases.md). Writing a trace's
  lists in place gained nothing either, and was taken out.
- `O_DIRECT` writes a matrix for 1 CPU ms in place of 18. But the trainer then reads 7.5 GB from the disk, so the pull would look
  quicker and the site be ready later.
- Leaving the old start for the next pull to delete needs no second process, but keeps a second folded copy between rounds.
- Following traces while `pull --wait` waits would save 14 ms a matrix, but needs 3.8 GB of memory or of writes. It was not built.

## A timeline of `pull`

`code/pull_timeline.py` times each step and the disk. Full size, 100 Mbit/s, 4 cores of a quiet VM, versions 2 to 5 in each of three runs, in turns.
The download takes 7.4 s. The runs pause for 6 s between versions, except the very first.

| Seconds from the last byte until ready | First run | Second | Third | Median | Then reading `base/` |
|---|---|---|---|---|---|
| Before | 10.8, 2.4, 6.8, 3.5 | 9.0, 3.4, 5.1, 2.1 | 8.9, 3.7, 5.9, 2.6 | 4.4 | 0.2 to 0.5 |
| **Plain traces** | 2.1, 5.3, 3.2, 6.0 | 8.2, 3.2, 2.7, 3.5 | 12.7, 2.4, 5.0, 2.7 | 3.3 | 0.3 to 0.6 |
| Those, with `O_DIRECT` into preallocated files | 2.7, 6.9, 2.1, 7.7 | 8.0, 5.3, 1.7, 2.2 | 7.6, 2.2, 2.2, 1.9 | 2.4 | 2.2 to 2.7 |

**`pull` still misses the 3 s, in 8 of 12 versions**, and the medians differ by less than the runs do. There are two causes, where we had guessed one.

| Limit | Roofline | Seen |
|---|---|---|
| Cores | 3 s allows about 39 CPU s for the matrices | 32 to 39 s. With a steady disk the last matrix ends at 9 to 11 s and the sync 0.2 s later: 2.1 to 3.5 s after the last byte |
| Disk | 8.6 GB in 10 s is 0.85 GB/s | 1.6 to 2.0 GB/s for 2 GB. In five versions of twelve it stalled: the threads waited for 7 to 34 s in all, and the sync took up to 3 s more |
| Page cache | 19 GB | 10 ms a matrix. On a busy VM fresh pages cost up to 80 ms, and the writers of one shard queue for its lock |

The stalls are the virtual disk's own. Direct writes, which pass no cache and no sync, took 9 to 20 ms a matrix in most versions and 52 to 104 in the others.
The worst version is mostly the one after the first pull's 19 GB. We did not try a pause of a real round's length.

CPU ms for a matrix now: fold 31, patch 28, head 15, page cache 14, hashes 12, old traces 12, new trace 2, small files 6.

**Plain traces.** A trace was entropy coded, to save 0.4 MB a matrix. Now it is two bytes a move, under a CRC. By itself, writing one takes 1.6 ms
against 5.5 to 7.8, and following 1, 3 and 6 takes 4.7, 7.8 and 12 ms against 8.5, 18 and 33. On 56 matrices and a busy machine, a version's matrices took
7.4, 6.7 and 6.6 CPU s against 8.4, 7.6 and 7.1, as means of six in turns. At full size the means were 34.9 s against 35.6, which is within the noise.
A Learner, which follows twice as many, writes 0.1 GB more a round.

What lost, or was left:

- `O_DIRECT` saves 3 s of system time and about 0.7 s of the wait, and the trainer's first read then takes 2 s longer. The stalls stay.
- Keeping malloc's large buffers gave 6.6 CPU s against 7.4 in one run, no more than two runs differ by.
- Switching the link before the sync would hide the disk, but a power cut could then leave a trainer a torn base.

**Room.** Between pulls there is one folded copy. During a pull there are two, since the old one must stay whole until the switch, so the full size needs
27 GB and failed on a disk of 24. The manual's 3.5 times was right. It now also says how to do without the old copy.

## Where `pull` waits for its disk

`code/pull_stalls.py` samples where the threads wait in the kernel. Full size, 100 Mbit/s, 4 cores of a quiet VM with AVX2, versions 2 to 4 of each run.
The first two rows were taken in turns, and the old code's first run was lost to a time limit. Versions in which the disk stalled are in italics.

| Seconds from the last byte until ready | First run | Second | Third | Median |
|---|---|---|---|---|
| Before | | *8.2*, 2.5, *4.2* | *11.2*, 2.2, *4.9* | 4.5 |
| **The changes below** | 1.8, *6.3*, 3.1 | 1.8, *5.2*, 2.7 | 2.2, *3.8*, 2.9 | 2.9 |
| Those, and a thread for deletions | *4.8*, 2.7, *3.2* | 1.4, *4.5*, 2.2 | *8.7*, 2.9, *3.9* | 3.2 |

**The median is now about 3 s, and the worst version still misses by far.** Do not read the medians as a gain. The disk stalled in every second version,
whatever the code, so once in about 18 GB written, and the rows differ mostly in where that fell. With a steady disk the cores set the pace, as before.

The threads had waited in deletions, since this file system tells the disk of freed blocks at once. With those on a thread of their own (`code/pull_deleter.patch`)
the matrices went on through every stall. But the sync then ended up to 7 s after the last of them, so the site was ready no sooner, and the thread was taken out.
Only writing less, or switching before the sync, would avoid that wait. We did not test whether the deletions bring the stalls on.

| Change | Without | With |
|---|---|---|
| A patch's flags are bit masks, its moves are listed and made without branches, and AVX-512 keeps the coder's states in registers | 30, 35 and 30 ms a matrix, in turns | 22, 26 and 23 |
| The same with AVX2 alone, in those whole pulls | 38 ms | 34 |
| Two threads a core. At half the full size on a busy machine, in turns | 1.7, 2.0, 1.8, 2.5, 1.6 and 2.8 s after the last byte | 1.4, 1.6, 1.8, 1.7, 2.0 and 2.1 |
| A head is [transposed from a padded copy](coding-in-runs.md#how-near-coding-is-to-its-roofline), twice a matrix | 12.9 ms to decode and patch | 12.1 |

The patch's change adds 33 lines of C, for a step that was a quarter of a pull's CPU time. Encoding a patch takes as long as before.
The further threads fill the waits for original weights that have left the page cache. They take 0.3 GB, and on the quiet VM, which had all its pages, they
cost what the patch had saved. A model of 120 matrices of 576 x 576 keeps its three threads, and its pull took 0.89 s against 0.85, in 14 versions that ranged from 0.66 to 1.0.

Rounding to bfloat16 straight from the original's bits, without widening them first, gained 1.5% of a fold and was left out. Two fifths of a fold are its products.
