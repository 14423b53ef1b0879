# How far a round moves the weights

The manual said that a site downloads about 100 MB a round for a 7B model. That came from the benchmark's residual move of 1e-5, which nobody had compared with training.

## What training gave

Eight sites with different kinds of text trained the last two layers of pythia-410m with the default recipe, on records of 64 tokens. There was one seed.
The product's functions made every start, head, residual and patch. Downloads are scaled to Llama 8B: patches by their weights, and factors by rows plus columns.

| Steps in a round | RMS move of the residual | Download, MB |
|---|---|---|
| 50 | About 1e-5 | Not computed |
| 200 | 2.8e-5 to 3.3e-5 | 263 |
| 1,000, all sites drawing from one pool | About 4.5e-5 | 382 |
| 1,000, each site on its own text | 1.6e-4 | 1,025 |

So the old figure was that of 50 steps. The move's spectrum is flat, and a few more components in the head would not hold it. Longer records move the weights further, so these figures are probably low.

## What the manual now says

`python -m benchmarks.codec --rounds 30` gave 219 MB with `--residual 3e-5`, and 639 MB with `--residual 1.5e-4`. Both are below the figures from training, in which some matrices move much further than others.
The manual gives both kinds, and the README gives the two that a reader can repeat.

The README also set our round on 30 cores beside NVFlare's on six. It now gives both on the same six cores, where we take five times as long.
