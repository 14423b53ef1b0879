# How patches and heads are coded

This describes release 0.3.0, and its code runs on that release. [The grid](grid.md) and [a site's state](site-state.md) say what changed since.

## The problem

The way back to 2,000 sites is the largest cost of a round, and it is all bytes. At the reference (a residual of 1e-5
RMS a round on bfloat16 weights of 0.02), zstd on the byte planes of the step takes 1.94 bits a weight. The entropy of
the step given the old exponent is 0.903. zstd cannot get there: it does not see the old value, and Huffman codes spend
a whole bit on a step of zero. A full-size site also decodes 3.8 billion weights a round, so speed matters too.

## The choice

Static rANS in plain C, with tables fitted to each matrix. It takes 0.904 bits at the reference. Current figures are in
[docs/patches.md](../docs/patches.md), and the contexts beyond the exponent in [smaller-downloads.md](smaller-downloads.md).

- **Fitted tables, not a formula.** A formula for normal steps would need no tables, but would be wrong for sign flips,
  pruned weights and rollbacks. Counts are sent as square roots, and neighbouring contexts share a table unless their
  own pays. The excess over the entropy is 0.001 bits a weight at 4096 x 4096, 0.003 at 1024 x 1024 and 0.25 at
  64 x 64, where the 64 bytes of final states are half of it.
- **One coder for three dtypes and the head.** Large values become a symbol and raw bits. float16 and float32 come
  within 0.001 and 0.007 bits of their entropy. A head of normal values takes 10.48 bits a value.
- **No intrinsics.** The rANS loop is scalar, and the compiler vectorizes the loops around it for each processor. There
  is one code path to test. We did not build a loop on vector gathers, so we do not know what it would gain.
- **A small first-guess table.** The usual table from slot to symbol would take 32 KB for each of up to 1,536 contexts.
  One with 512 entries and a rare forward search takes 1.5 KB with its ranges.

## Tuning the decoder

Millions of weights a second, as medians of 9 interleaved runs on a busy machine. Compare only within a table.

| Variant | Reference, 4096 x 4096 | float32, 2048 x 2048 |
|---|---|---|
| 4 lanes, 256 guesses | 324 | 130 |
| and the next block prefetched | 347 | 135 |
| and 8 lanes | 391 | 136 |

| With 8 lanes and prefetching | Reference | Reference, first round | float32 |
|---|---|---|---|
| 256 guesses | 369 | 381 | 126 |
| 512 guesses | 385 | 382 | 150 |
| 1,024 guesses | 373 | 383 | 172 |
| 256 guesses that each hold their range too | 457 | 402 | 137 |
| **512 guesses, with a search that keeps fewer registers** | 410 | 402 | 156 |

We kept the last. The one before it was faster at the reference only, and needs a second table. We hoped for 600 and
did not measure it: the rANS loop alone took about 1 ns a weight with 4 lanes, and an idle machine was not to be had.
Without the vector clones (`-DPORTABLE`) decoding ran at 218 against 391, and encoding at 86 against 210.

float32 decodes at well under half the speed of bfloat16, because every entry has raw bits and a wide table.

## Wrong guesses

- We expected shared tables to make a useless context free. They did not quite: in late rounds the dither cost 0.3% at
  1024 x 1024. The likely cause is that a class's smallest buckets joined the class before it. Each class is now first
  tested as a whole, which took 0.9076 bits to 0.9061 on the same matrix.
- We expected an entropy of 0.14 bits at 1e-6 RMS. With the dither it is 0.197. Rounding to nearest gives 0.05 in the
  first round and 0.09 in the eleventh, but only by leaving most of the residual out of the base.

## How it was checked

- Twelve matrices over all dtypes and heads gave the same 2.3 MB of streams from gcc with AVX-512, AVX2 (emulated) and no
  clones, from clang, and from aarch64 (emulated).
- libFuzzer ran 827,000 cases in 36 core-minutes with the address and undefined-behaviour sanitizers, and found nothing.
  Each case decodes arbitrary bytes, makes a round trip, and decodes a damaged stream. The tests also pass with the
  module built under both sanitizers.
