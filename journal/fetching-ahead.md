# Fetching the next version's patch while the site trains

**The problem.** A site waited twice for dense work: while the node made the residual, and while the site itself downloaded and decoded the patch. [The fold](fold.md) takes the first off the clock.
It also makes the patch known a whole round before it is needed, since a deferred version borrows the grid of its parent's residual. The site has to use that round.

## It is a cache, and the pull does not know of it

The fold's exact manifest gives the grids that the next version will probably name. The site makes an *expected version* of those and its present heads, and runs the ordinary pull on that.
Files are named by their hashes, and every rebuilt grid is checked against the manifest that asks for it. So a cache that is missing, cut short or from another history costs time and nothing else.
No crash, restore, rollback or take-over needs code of its own.

Two things differ from a real pull. It keeps the grid that it starts from, since the site still trains on that, and a round that is not deferred patches from it. And it deletes nothing.

| Option | Outcome |
|---|---|
| **The ordinary pull, of an expected version** | Chosen |
| Only download ahead | It leaves the decoding on the clock, which was most of a site's time on a fast link |
| Put the new base into the model while it waits | It saves the copy, which is 4 to 8 ms a matrix on a CPU. But a loop that ends during that wait would hold a model that is no version |
| A process that outlives `pull` | A command that leaves something running surprises people, and schedulers kill it. `run`, `push` and `wait` are alive anyway |

## Where a trainer's spill goes

| Option | On the clock | In each step |
|---|---|---|
| Further frozen factors behind the head. This was built first | 8 ms a matrix, since the base is ready ahead | 5% more work for the 112 components of a long round, computed for 4096 x 4096. And 0.6 GB of a GPU's memory at 8B |
| **In the base, rounded once with the grid** | About 100 ms a matrix, beside the spill's download | Nothing |

For 8B on eight cores the second costs about 5 s, where the first costs about 50 s of a round of 20 minutes. So the first would have won the benchmark and slowed the training.
With the second, `base(i)` and `head(i)` also mean what they did, and a `Learner` needed no change. The pilot's short rounds have no spill once the model has aged.

## Heads are kept plain

A site decoded its old head (4.4 ms for 64 components of 4096 x 4096), applied the patch (7.4), and coded the new head again (6.0) only to check its hash. That was little beside the grid, and is most of what is left.
The manifest now also has the hash of the plain factors, so the site keeps those. That leaves the patch and about 2 ms, for 2.5 times the heads' room on disk.

## Figures

All are from a machine with four times as many busy threads as cores, so trust the CPU seconds and the ratios. No quiet run was made of these.

A pilot's site, which keeps its weights in memory. This is the third round of `exactmerge bench --preset pilot --matrices 7 --width 4096 --links none`:

| | Move | CPU s on the clock | In all | MB on the clock | In all |
|---|---|---|---|---|---|
| `54fc1d94` | 3e-5 | 1.2 | 1.2 | 6.2 | 6.2 |
| Now | 3e-5 | **0.2** | 1.2 | **0.7** | 6.5 |
| `54fc1d94` | 1.5e-4 | 1.8 | 1.8 | 19.5 | 19.5 |
| Now | 1.5e-4 | **0.9** | 2.1 | **3.8** | 22.8 |

Each kind of site, by `python -m benchmarks.next_version --layers 1`. These are seconds from the close until ready, and then the site's CPU seconds after the publish. Each is the median of three rounds.

| | Move | A `Learner` | `Site.pull` | `pull --wait` | `pull` alone |
|---|---|---|---|---|---|
| 0.8.0 | 1e-5 | 2.6; 0.88 | 2.1; 0.54 | 2.1 | 3.3; 1.32 |
| Now | 1e-5 | 0.9; 0.48 | 0.9; 0.39 | 1.0 | 2.2; 1.30 |
| 0.8.0 | 1.5e-4 | 3.7; 1.13 | 4.6; 0.94 | 4.9 | 5.1; 1.94 |
| Now | 1.5e-4 | 2.1; 0.89 | 1.5; 0.59 | 1.9 | 2.5; 1.98 |

A `pull` that nothing has fetched ahead for does the same work as before, and gains only from the earlier publish.

## What stands in the way

- **Without a spill,** a matrix takes about 20 ms. Half is the head's patch: 3.3 ms of prediction, where the multiplications need about 1, and 2.5 of decoding. The rest is mostly writing the changed weights, which memory bounds.
- **With a spill,** the site reads and hashes its base and grid, and makes every weight. The kernel takes 27 ms with no components and 45 with 128.
- **A lossless push** takes 4 ms a matrix, of which the coder has 1.2. It was left alone.
- **A `Learner` on a CPU** also hashes each weight that it has set, in 55 ms a matrix. A GPU does that itself.

## What went wrong on the way

- Worked-out changes first went to a temporary file when memory was short. Reading a matrix back costs about what making it from the decoded grid does, and an 8B model would have written 14 GB a round. Now only what fits is kept.
- The version after a round that was not deferred has its parent's grid, and so an empty patch. A site that had missed that round took this for "no patch leads here", and fetched the whole grid.
- A pull mends damage in three passes. The cache gives each shard more ways, each of which can be damaged, and three passes were no longer enough. Before the last, a pull now drops all that it has of the shards that are left.
- A second pull of the same version tidied the cache away. A `Learner` makes one as it starts.
- Beside a push, the fetch first began before the coding, and took its cores. It now begins with the upload's first byte.
- The check for disk space kept room for a start's folders at sites that never write any, so a trainer on a small disk fetched nothing ahead.
- Four sites on one machine each took their eighth of its memory, and were killed. A site now looks at what is spare before each matrix.
- A first grid comes whole. It was kept so, and each fetch decoded it again on the clock.
- Thousands of sites that fetched ahead on four connections each starved the uploads beside them. Each now uses one. What that gains was not measured.
