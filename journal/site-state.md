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

PULL
