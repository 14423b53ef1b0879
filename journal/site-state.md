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
