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

## Where the spill goes

A trainer gets the spill as further components behind the head. The documented rule, that a matrix is `base(i)` plus the product of `head(i)`, then still holds, and a `Learner` needed no change: its [tail](training-tail.md) just grows.
A separate argument would have let a user's own trainer drop the spill in silence. For that the spill's steps had to be exact in bfloat16.

## What went wrong on the way

- Worked-out changes first went to a temporary file when memory was short. Reading a matrix back costs about what making it from the decoded grid does, and an 8B model would have written 14 GB a round. Now only what fits is kept.
- The version after a round that was not deferred has its parent's grid, and so an empty patch. A site that had missed that round took this for "no patch leads here", and fetched the whole grid.
- A pull mends damage in three passes. The cache gives each shard more ways, each of which can be damaged, and three passes were no longer enough. Before the last, a pull now drops all that it has of the shards that are left.
- A second pull of the same version tidied the cache away. A `Learner` makes one as it starts.
- Beside a push, the fetch first began before the coding, and took its cores. It now begins with the upload's first byte.
