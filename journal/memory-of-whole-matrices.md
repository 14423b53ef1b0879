# Whole matrices on the nodes that they had

A model of 0.6.0 keeps one whole matrix in each shard. The merger that was written for tiles planned up to 1.28 times as much memory for float32 starts,
and up to 1.48 times for long thin matrices, so an upgrade could have stopped its rounds. The excess was partly real and partly a high estimate.

| Cause | Real? | Change |
|---|---|---|
| The dense sum and the factors lived until the result was packed. | Yes, 8 bytes a weight | The move releases them after its last strip. With 32-bit cells the move gets a pass of its own, so that two grids never stand beside the sum. |
| 2,048 integer components were stacked for any shape. | Yes, 5,120 bytes a row | A large stack has no more counts than its matrix has weights, and at least 256 components. |
| A dense base took three float64 copies of a strip. | Yes | It is made in blocks. For 768 x 10001 the peak fell from 44 to 30 bytes a weight. |
| Every matrix was charged for an outline. | No | Only cut ones are. |
| The stacks were added to the grid's work, though they are gone by then. | No | A matrix by itself is planned by its largest step. |

These are bytes a weight, for bfloat16 weights with float32 starts. The peak is resident memory with the previous version, in the worst of three rounds of dense, stacked and float64 sums.

| Shape | Rank | Plan of 0.6.0 | Plan | Peak |
|---|---|---|---|---|
| 4096 x 4096 | 16 | 33.1 | 30.2 | 27.4 |
| 32768 x 128 | 64 | 108 | 106 | 68 |
| 65536 x 128 | 8 | 79 | 54 | 50 |
| 65536 x 32 | 8 | 232 | 177 | 103 |

One excess is left. A strip holds whole runs of the packed residual, so with an odd number of columns it has 1,024 rows, and a few threads hold the whole matrix in float64.
An embedding of 4096 x 151665 is planned at 27.7 GB against 26.3, and the worst shape that was tried at 14% more. Strips that begin within a run would end that. [Taking them one at a time](bugs/long-strips-outgrow-nodes.md) ended most of it.
