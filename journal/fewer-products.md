# Fewer instructions for the integer products

## The problem

With AVX2, [the integer products](integer-products.md) of a national round took 1,050 of the nodes' 1,761 CPU s, and the merge ended 41 s after the last upload.
With both threads of each core busy, that kernel had over four fifths of what its instructions allow. So only fewer instructions could help.

A second problem turned up on the way. The kernel's fast path needs counts with an RMS of under about 30, and the benchmark's normal noise has 26.
Really trained changes lie nearer to their peak: on SmolLM2-135M the counts had an RMS of 44 to 51 in B, and 28 to 34 in A. **Real uploads ran at little over half of the benchmark's rate.**

## The design

| Change | Why |
|---|---|
| A site limits each component's RMS to 30 units, or 21 in a wide matrix | Its counts then take the fast path. The units were always the site's choice, so the format is the same |
| All powers of two share one int32 sum | Widening from 16 bits is a multiplication by 1, which may as well be by the power. The float32 sum of the classes is gone, so the products are now exact |
| Components that do not fill a run stay stacked | Every chain is whole, and nothing is padded before the close |
| One level of Strassen's method | 7 products for 8. A sum of two counts has an RMS of 30 at most. The rare one that leaves int8 keeps its excess in a second plane |
| Each task packs its own rows and columns | The sums take 1.75 times the counts' memory, and packing had been on one core |

## What each gains

Gop/s a thread from `code/integer_rates.py`, on an AMD EPYC (Zen 3) whose 32 vCPUs share cores in pairs. Each is the median of three runs in turns, with the worst in brackets.
The bits are for a value within 0.1, beyond those of units that follow the peak alone. "Real" is round 6 of `code/upload_samples.py` on `code`, where a value takes 2.2 to 2.7 bits.

| Kernel | Counts' RMS | One thread | 32 threads | Added bits: real; benchmark |
|---|---|---|---|---|
| Before, on counts as large as real ones | 38 | 106 (104) | 73 (63) | 0 |
| Before | 26 | 189 (183) | 128 (116) | 0.007; 0 |
| One sum, whole chains | 26 | 220 (189) | 138 (134) | 0.007; 0 |
| **And one level** | 18 | **247** (246) | **153** (153) | 0.025; 0.016 |
| And two levels | 12.5 | 249 (199) | 152 (125) | 0.05; 0.04 |

So real uploads are multiplied 2.1 times as fast, and the benchmark's 1.2 to 1.3 times. A core with both threads busy now gives 306 Gop/s, where its instructions allow 331.
With VNNI there is no halving, and the rate is as before or up to a tenth lower; the machine was too busy to tell.

We had computed a gain of a third from two levels, and built them first (`code/two_levels`). The second level's own sums, and operands of three times the size, ate all that it saved.

## Not built

| Idea | Why not |
|---|---|
| Winograd's inner product, which halves the multiplications | It has as many instructions in all. Its sums need counts with an RMS of 15, for no more than Strassen's method gives |
| Longer chains that may wrap, and a checksum to catch that | At most 8%. Real components are correlated, so their sums grow far faster than the benchmark's |
| Many levels in int16 | Four levels would only reach what int8 does with none |
| A site sends a random half of the components of `dB dA` | That term is about a quarter of the benchmark's update, so the error would be over the tolerance |
