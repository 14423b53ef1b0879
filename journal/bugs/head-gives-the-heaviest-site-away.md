# The head of a cut matrix gave the heaviest site's update away

**Found by:** a model-run review of [heads from factors](../head-from-factors.md), before any release had them.

**How it showed:** Eight sites sent fresh adapters of rank 256, and one had 15% of the weight. No rule of [exposure](../exposure.md) flags that.
On a node with none of the matrix's tiles, the published head was that site's update.

The table has the cosine between the head's change and the heaviest site's update, for random updates of 1024 x 1024. Each pair is before and after the fix.

| Sites, and the heaviest one's weight over another's | The exact mean | No tile at the head's node | A quarter of them | Half |
|---|---|---|---|---|
| 8 fresh of rank 256; 1.2 | 0.41 | 1.00; 0.00 | 0.66; 0.20 | 0.53; 0.29 |
| 300 fresh of rank 64; 4 | 0.23 | 0.92; 0.00 | 0.40; 0.11 | 0.30; 0.16 |
| The same after round 1 | 0.23 | 0.63; 0.00 | 0.35; 0.10 | 0.28; 0.15 |
| 1,000 fresh of rank 16; 4 | 0.13 | 0.72; 0.00 | 0.23; 0.07 | 0.17; 0.09 |
| 1,000 pulled at rank 16; 4 | 0.13 | 0.13; 0.12 | 0.12; 0.12 | 0.12; 0.12 |

The last row looks harmless, and was not. The head's 48 spare rows spanned 87% of that site's change to `A`, where an uncut matrix's span 7%. Now they span 1 to 8%.

**Cause:** The outline keeps the heaviest sites whole and only the mean factors of the others. So it leaves out just what covers the heaviest in the mean.

**Fix:** The heaviest sites stay apart only where the mean shows the same. Either the outline lacks under a fifth of what its head leaves, or it lacks under a fifth
of what it would lack without them. Otherwise they are averaged like the rest. The probes measure all three norms.

| Way | Why not. These were reasoned out, and not built. |
|---|---|
| State it in the manual | A site cannot know how shards are dealt, so it could not protect itself. |
| Round the head as coarsely as the missing sites would blur it | The rows of `HA` must stay orthonormal to 1%, so they would still show. |
| Keep only sites that stand out from the others' spectrum | Each of eight sites does, and the mean still mixes them. |

**Test:** `test_a_head_shows_no_more_of_the_heaviest_site_than_the_mean_does` in `tests/arithmetic/test_tiles.py`.

**Cost:** A longer patch for a matrix whose tiles are not all on its head's node. These are the MB of a 27B model if every matrix were so, from 6 rounds of 64 sites trained at 2e-3:

| Tiles at the head's node | Round 1, before | After | Later rounds, before | After |
|---|---|---|---|---|
| All | 414 | 414 | 518 | 518 |
| Half | 424 | 549 | 524 | 593 |
| None | 434 | 584 | 531 | 649 |

Dealing 27B's shapes to 96 nodes, or ten of its layers to 16, parts no tile from its head. With a node lost it parts 0.9% and 4.5% of the work,
so we expect such a round to download 0.2 to 1% more. A node that lacks the memory for all tiles of a matrix at once pays in every round.
