# Bases in FP8 or MXFP4

DeepSeek-V3 and gpt-oss are published only in these formats, and `model create` told their users to find unquantized weights.

## Where to unpack

| Option | Outcome |
|---|---|
| Keep the codes, and quantize each version again | Not built. FP8 has three bits of mantissa, so a round's change would mostly be rounded away. |
| Keep the codes of tensors that are not trained | Not built. It would keep gpt-oss's experts at 4.25 bits instead of 16. But the verifier cannot vouch for a base that transformers has unpacked, and `--quantize` cannot load one. |
| Load the model with transformers, and save it | Not built. It takes the whole unpacked model in memory, and again on disk. |
| Unpack each run of bytes as it is read | Chosen. Nodes, the verifier and the Learner see an ordinary float checkpoint. |

The cost is a base of two to four times the size. A site that has the original reads it through the same code, and the hashes decide what it keeps.

The weights get the config's dtype, as in a load by transformers. Rounding to bfloat16 is a sixteenth of FP8's own, and float32 would double every site's base.

## What transformers does and does not do

Its own operations do the arithmetic, on strips of rows. Reading them showed two traps:

- It takes the block to be the shape divided by the count of scales. It raises for 576 rows in blocks of 128, and would take 192 rows for two blocks of 96.
  So the block comes from the config, the scales' shape must fit it, and each strip is padded to whole blocks.
- Given a config with no `quantization_config`, it has no use for the scales. A `--lora` export's card loads the original with the export's config,
  so that one config gets the settings back. The layout records them.

FP8 of compressed-tensors is the same product, so it needs no further library. Its integer, grouped, sparse and rotated formats are refused.
Tiny checkpoints that its release 0.21 wrote as `FP8`, `FP8_DYNAMIC` and `FP8_BLOCK` unpack to just the values that transformers loads.

One run on one core of a busy machine, in reads of 16 MiB, took these CPU times for a weight:

| Entries in a strip | FP8, 21504 x 5376 | MXFP4, 8 x 2880 x 5760 | Most added memory |
|---|---|---|---|
| 2^18 | 10.8 ns | 30 ns | 46 MB, as the first to run |
| 2^20, chosen | 10.4 ns | 26 ns | 5 MB more |
| 2^23 | 12.6 ns | 34 ns | 121 MB more |

## Layers that `--quantize` leaves

Gemma 3n clips two small layers' weights in place, and LongCat-Flash's router multiplies by its layer's weight. Both crashed on packed bytes.
A list of names would miss the next model, so a layer stays unquantized if its parent's code reads its weight or that weight's dtype.
A scan of transformers' causal models found such layers in 19 types. Most are tiny, but Mamba's `out_proj` is handed to a fused kernel, and is up to 30% of a model.
The first rule also spared much of BLOOM, which takes slices only under `slow_but_exact`; slices now count only then.
