# How much room the codes have left

## The problem

Bytes set the national floor: 74 s for an upload of rank 64, and 52 to 67 s for a download. The benchmark's updates are normal noise, which no model can predict.
So we asked what better models would gain on really trained ones.

    python journal/code/upload_samples.py samples 3e-4 16 6 code
    python journal/code/entropies.py samples 6

Eight sites train the last four layers of SmolLM2-135M, on new text in each round. This is one run. Its matrices are narrow and its rounds have little text,
so side information and correlations are both likely to be larger than at 27B.

## Uploads within 0.1, in bits a value

| Rank | 4 | 16 | 64 |
|---|---|---|---|
| As coded | 2.75 | 2.38 | 2.17 |
| A normal model with the same noise, and an ideal quantiser | 2.23 | 2.00 | 1.74 |
| What predicting from all of the head would gain, before its weights are sent | 0.09 | 0.06 | 0.03 |
| What a scale for each position would gain | 0 | 0 | 0 |

Of the gap, up to 0.25 is the price of rounding each value by itself, and 0.02 that of counting. We did not split the rest, which includes the tables and the weights.
So no better model is in sight, and only a better quantiser has room. The lattice E8 would give 0.11 bit in theory, which is 2.5 s of the 74.
We did not build it. It needs a new kind of record on every site and node, and we estimate that its decoder would cost AVX2 nodes about the time that it saves.

## Downloads

On such a run the head's patch is [nearly all of a download](grid.md). It takes 2.72 bits a value.

| Part | Bits a value |
|---|---|
| The recipes. They do not grow with the width, so at 27B they would be about 0.04 | 0.37 |
| The entropy of the misses in their contexts | 2.31 |
| What the coder adds | 0.04 |
| What predicting a miss from those of earlier components would gain, before its weights are sent | 0.24; in round 3, 0.33 |
| What a scale for each position would gain | 0 |

That prediction is the best idea left: a tenth of the head's patch, or about 1 s at 27B and 100 Mbit/s. We did not build it, since older clients would need both codes,
and the correlation may come from our rounds' few tokens. Measure it on a longer run first. We did not measure the grid's patch again. [Its contexts](grid.md#what-each-change-gains) were within 2% of the best that was tried.

## A site's coding

On an AMD EPYC core, hashing and coding take 13 ns a value over the mix of ranks, and 18 at rank 64. For 27B on eight cores that is 1.0 s before the first byte, or 0.7% of the floor.
The Gram matrices that make the tolerance a bound need about 5 of the 18 ns at the core's peak. We left it as it is.
