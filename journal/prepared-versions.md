# A version that is prepared beside the training

## The problem

A `Learner` put each matrix into the model as it arrived. A model that trains meanwhile must not hold parts of two versions, so the work has to be split
into a long part that touches no weight, and a short one that only copies.

## What to keep between the two

Sizes are computed for 25.6 G weights.

| Option | Kept | Left for the pause |
|---|---|---|
| Nothing: the workspace has the version | 0 | Reading 77 GB, and following the traces |
| A second copy of the weights | 51 GB | Swapping pointers, on a device with twice the memory |
| **The moved entries, with 32-bit positions** | 3.6 GB if 2.3% move | One scatter for each matrix |

Some versions have no short form: the first, one after a missed round, one in which a grid changes its steps or its reading, and every one at a quantized site,
where a weight's neighbours share its scale. Those are prepared whole, and quantized there. What exceeds an eighth of the machine's memory goes into one temporary file.

With several processes only the first decodes, quantizes and writes that file. The others get its offsets. A file for each would have taken 400 GB
with eight GPUs. Quantizing takes turns on a GPU, which is nearly full while it trains.

`load` and `prepare` share all of this, and differ only in whether an update is applied or kept. Nothing here has run on a GPU.
