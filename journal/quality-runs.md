# The runs behind the figures on quality

[The manual](../docs/quality.md) has the main results. These are all the runs, with their method.

## Methods

Eight sites, 30 rounds and three seeds. Each method has the best of three or four rates, chosen on a fourth seed.

| Method | Rate | Final loss (range of seeds) | Weight error | kB up | kB down |
| --- | --- | --- | --- | --- | --- |
| exactmerge | 0.002 | 2.162 (2.156 to 2.170) | 2.7e-08 | 379 | 292 |
| exactmerge, exact starts | 0.002 | 2.163 (2.158 to 2.170) | 2.7e-08 | 379 | 1704 |
| exactmerge, uploads within 0.1 | 0.002 | 2.162 (2.158 to 2.168) | 0.017 | 48 | 295 |
| exactmerge, scale by rank | 0.002 | 2.163 (2.159 to 2.167) | 2.8e-08 | 378 | 259 |
| exactmerge, factors of equal size | 0.002 | 2.171 (2.169 to 2.174) | 5.6e-08 | 409 | 271 |
| Fresh adapters (rank 0, as FLoRA) | 0.002 | 2.228 (2.224 to 2.233) | 2.8e-08 | 411 | 456 |
| SVD, tail dropped (HLoRA) | 0.002 | 2.231 (2.224 to 2.235) | 0.28 | 496 | 496 |
| Padded factor averaging | 0.005 | 2.211 (2.209 to 2.213) | 0.22 | 496 | 496 |

- **Scale by rank** is the default of a pull. Every other row uses a scale of 2 at all ranks. The two differ when the rate is too high:
  at 5e-3, on one seed, they end at 2.174 and 2.243.
- **Exact starts** uses a float32 checkpoint, whose grid is too fine to matter. It and the rounded uploads share the rate of the first row.
- **Weight error** is for the worst matrix and seed: the distance from the sum of the exact mean updates, over the sum of their norms.
  For rounded uploads it is taken against what the sites trained, and not what they sent.
- **Transfers** are a site's mean in a round. exactmerge and the fresh adapters go through a real node. The last two methods are computed
  in float64, and move float32 factors.

## Training through the transfers

A site that [trains on after its push](../docs/training.md#training-through-the-transfers) carries half of that change onto the next version, and less in a matrix that it has moved far.
Work that missed its round is carried whole. This is the held-out loss by the wall clock, as the mean of three seeds, of three `train` processes
behind paced links and on three nodes. Rounds last 24 s, of which 44% is transfer. A wait of 1.5 s in each step stands in for a GPU.

| Seconds | 79 | 152 | 224 | 297 (range of seeds) | Share of the time in steps |
|---|---|---|---|---|---|
| Waiting (`--no-overlap`) | 2.623 | 2.485 | 2.396 | 2.326 (2.314 to 2.349) | 29 to 33% |
| Carrying | 2.570 | 2.368 | 2.275 | 2.205 (2.200 to 2.208) | 98.0 to 99.2% |

    python -m benchmarks.overlap learn --small small/ --rounds 12 --round-s 24 --step-s 1.5 --batch-size 4 --learning-rate 2e-3 --seed 1

On a busy Xeon, carrying passed waiting's final loss after 200 s. Such short rounds favour it, since a waiting site also idles through its margin before the deadline.
The next tables have no margin, and go by a clock of 16 steps a round. Each cell has the final loss of waiting, and then that of carrying.

| Share in transfer | Rate 5e-4 | 2e-3 | 4e-3 | 8e-3 |
|---|---|---|---|---|
| An eighth | 2.235, 2.225 | 2.122, 2.113 | 2.178, 2.156 | 2.707, 2.520 |
| A half | 2.350, 2.256 | 2.189, 2.138 | 2.214, 2.140 | 2.595, 2.289 |
| Three quarters | 2.512, 2.284 | 2.289, 2.180 | 2.273, 2.196 | 2.456, 2.305 |

| With rounds of 8 steps | Rate 1e-3 | 3e-3 | 4e-3 | 6e-3 |
|---|---|---|---|---|
| SmolLM2-135M, half in transfer, three sites, five rounds | 3.353, 3.297 | 3.318, 3.260 | | 3.449, 3.288 |
| Half of the sites are one round late | 2.290, 2.258 | | 2.379, 2.279 | |
| They are four rounds late | 2.290, 2.276 | | 2.379, 2.322 | |

Carrying ended below waiting on every seed of every cell. Over half of the gain at 2e-3 comes from the optimizer's moments, which
go along with the work. Lossless uploads change by 3% at most, and those within 0.1 by a tenth at most. These runs use the product's carrying and coding in one process, without a node:

    python -m examples.overlap small/ --out overlap.jsonl --rates 5e-4 2e-3 4e-3 8e-3 --away 2 8 12 --seeds 1 2 3 --jobs 4

## A long run

32 sites, 200 rounds of 4 steps, a scale of 2 and one seed, through a real node. The weight error at the end is 1.0e-8.

| Round | Held-out loss | kB up | kB down | With uploads within 0.1: loss | kB up | kB down |
|---|---|---|---|---|---|---|
| 1 | 3.004 | 374 | 233 | 3.004 | 39 | 239 |
| 10 | 2.524 | 377 | 230 | 2.524 | 44 | 233 |
| 50 | 2.256 | 372 | 229 | 2.257 | 48 | 232 |
| 100 | 2.172 | 368 | 234 | 2.173 | 50 | 236 |
| 150 | 2.123 | 366 | 240 | 2.124 | 51 | 241 |
| 200 | 2.090 | 364 | 245 | 2.088 | 52 | 245 |

## Method

    python -m examples.small_model small/
    python -m examples.compare small/ --out methods --rates 2e-3 --jobs 12      # 5e-3 for --methods padded
    python -m examples.compare small/ --out long --methods exactmerge rounded --rates 2e-3 --seeds 1 --sites 32 --rounds 200 --steps 4
    python -m examples.report methods --long long --plot quality.png

The runs are kept in `examples/results`. On one core of a busy AMD EPYC, a run of 30 rounds takes 4 minutes and the long one an hour.
In the table of methods, only the first row and the rounded uploads were run with 0.5.0 or later. The first gave the same figures as with 0.4.0, which made the others.

| Subject | Setting |
| --- | --- |
| Model | A Llama of 0.84 million weights that reads bytes: two layers of width 192, in bfloat16, trained first on Python's help topics |
| Sites | Each holds the source of one part of Python 3.11's standard library, and is weighted by its size. Ranks are 4 to 64, with a mean of 19. |
| Training | Every linear layer of both blocks, in float32. A round has 8 AdamW steps of 4 pieces of 64 bytes. |
| Seeds | A seed sets the order of the text and the fresh adapters. The other methods all start from the same factors. |
| Loss | Nats a byte of the merged model, on 512 unseen pieces drawn evenly from the sites. It is 3.34 at the start with eight sites. |

## A federation with failures

    python -m examples.federate --dtype bfloat16

Eight clinics of ranks 4 to 64, with made-up notes, run `exactmerge train` on SmolLM2-135M-Instruct at a rate of 1e-3, on three nodes.
One node is killed for good in round 2. The rank-64 site is killed while it trains in round 3, and restarted.

| Version | Sites counted | Held-out loss | Patch, bits a weight | Patch, MB | Head or its patch, MB |
| --- | --- | --- | --- | --- | --- |
| 0 | | 6.393 | | | 12.6 |
| 1 | 8 | 4.118 | 0.050 | 0.67 | 8.8 |
| 2 | 8 | 3.013 | 0.061 | 0.80 | 6.9 |
| 3 | 8 | 2.124 | 0.063 | 0.83 | 6.5 |
| 4 | 8 | 1.570 | 0.063 | 0.84 | 6.4 |
| 5 | 8 | 1.267 | 0.064 | 0.85 | 6.2 |

Real patches take about 0.06 bits a weight, and those of the [synthetic reference](../docs/patches.md#figures) of 1e-5 RMS about 0.12 in its first rounds.
The dense matrices are 212 MB. On a model this narrow, the head is most of the download.

## Plain PEFT against the promises

    python -m examples.plain_peft

Three sites of ranks 4, 16 and 64 train the same model with PEFT and the commands alone. Each figure is the worst over
the 210 matrices, and for promise 6 also over the sites.

| Round | Float64 export against the sites' own mean updates (promise 4: at most 1e-6) | A site's base plus adapter against the export (promise 6: at most 1 unit in the last place) |
| --- | --- | --- |
| 1 | 1.7e-7 | 0.52 |
| 2 | 1.2e-7 | 0.59 |
| 3 | 9.5e-8 | 0.66 |
