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

`pull` misses the 3 s. Its CPU time alone is 11 s on 4 cores, and it must sync 7.5 GB, which took the same work from 12 to 18 s. It was
ready about 13 s after the start on an unpaced link in 0.3.0 too: the download has shrunk past it. Folding in blocks straight into the
file, and following traces while `pull --wait` waits, are the next things to try. Neither helps the disk.

A Learner's time grows by about 2 CPU s a version until it has 5.5 traces a matrix, in version 12. We measured only up to 3, and expect about
1 s more by then. Its first grid is written whole, 3.8 GB, once.

Applying all of a matrix's traces in one pass over the cells gained a tenth, and was dropped. We had taken that pass for the main cost,
but decoding the lists and scattering them is most of it.
