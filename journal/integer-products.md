# Integer products for rounded uploads

## The problem

At a tolerance of 0.1 a full-size round brings a node 3.7 TFLOP of products in 19 s. In float32 they took 21 to 31 of its 93 CPU s,
and the merge was still behind when the last upload ended. A rounded upload carries 3 bits a value, so 24-bit products are waste.
But promise 4 wants the merge exact for what was sent. So what is sent has to be something that is cheap to multiply exactly.

## The design

All sites start from the same head, so an update is `dB HA + HB dA + dB dA`. The first two terms are summed over the sites and multiplied
once. The decoder rounds the rounded change once more, at random, to int8, and that is by definition what was sent. For each component,
the weight times the two units is a power of two, its *class*. Components of one class are summed exactly in int32 by AVX-512 VNNI.

| Choice | Other ways | Why |
|---|---|---|
| Round twice | Code plain integers, with no prediction and no subtracted dither | That costs 0.6 to 0.9 bit a value, which is 4 to 5 s of a clinic's link. Rounding twice costs 0.02 to 0.05. |
| int8 | int16 or bfloat16 | Half the gain, in a prototype. |
| All classes in one batch of 2,048 components, sorted, added in float32 from the smallest | A batch for each class, into an int64 sum | There are about twenty classes. Each would end the round with a part-filled batch and a pass of its own over 128 MiB, after the close. We gave up sums that are the same in any order, which nothing needs. |
| Classes of one octave | Two octaves | Computed: half the classes, for 0.013 bit more. The classes cost about a tenth of the products, and the bit is on the link. |
| The units are in the record, with the weight that they were made for | The gateway holds them to the cover | A record still needs only its head. One with another weight is merged through floats, so there is nothing to refuse. |
| The dither's nine unused bits decide the second rounding | A second hash | It is free. |
| Processors without VNNI merge the same counts as float64 factors | A kernel for AVX2 | That needs 7 bits, for 2.3 times. Not built: such nodes gain nothing, and pay for the conversion. |

The site falls back to a plain rounded record where counting would take over an eighth of the squared error allowed. That happens below a
tolerance of about 0.05, and where a few rows take all of int8's range.

## What it gains by itself

One matrix of 4096 x 4096 and 600 to 1,000 of the benchmark's sites, in CPU nanoseconds a value. The machine had a load average of 45 on 32 cores,
so read the ratios.

| | Bits a value | Coding | Decoding | Summing | Error of the mean |
|---|---|---|---|---|---|
| Rounded | 3.179 | 14.8 | 2.7 to 3.3 | 38.3 | 1.7e-7 |
| Counted | 3.199 | 15.0 | 3.0 to 3.2 | 15.1 | 4e-9 |

On a node of the 64, products took 6.8 CPU s of a round, and packing and the linear sums 1.2 more, against 21 to 31 before.

With real training of SmolLM2-135M (21 matrices, five rounds, rates of 2e-4 to 3e-3) all 315 records were counted. They took 1.80 to 3.55 bits a value,
0.02 to 0.05 more than without. That is more than the 0.01 that the prototype promised: these matrices are narrow, and each component's units take 4 bytes.

## What went wrong

- The first decoder took 8.8 ns a value. A float comparison and a clamp had kept GCC from making vector code of the second rounding. Comparing the bits as integers mended it.
- The stream's checksum did not cover the units, so 15 of 3,000 damaged records decoded to other values. It now sums the counted values too.
- The benchmark's oracle rounded with a weight of 1, and reported errors of 4%. The weight is now part of what is sent.
- We meant to decode counts to float32 factors everywhere. The head can be a thousand times the change, so that rounding alone would have broken promise 4. Audits and oracles
  get float64. The gateway judges in float32, and a limit on A's unit keeps an update from hiding in the last bits.

## Without VNNI

Many cloud machines have only AVX2. On one, the national slice's sums ended 155 s after its last upload, since counts were merged as floats.
AVX2 multiplies 32 pairs of bytes in one instruction, but adds neighbours in 16 bits, and saturates.

`code/avx2_ports.c` gives the limit of each mix of instructions on one core of an AMD EPYC (Zen 3), where float32 peaks at 102 Gop/s:

| Way | Instructions for 32 products | Limit, Gop/s | Verdict |
|---|---|---|---|
| int16 | 4 | 163 | Not built: twice the panels' bytes |
| One side of 7 bits, widened at once | 3 | 198 | Not built: sites would have to round more coarsely, which costs bytes on every link |
| Signs moved to one side, widened at once | 4.5 | about 145 | Exact for all counts. It is the slow path |
| **Eight words summed in 16 bits, then widened** | 2.25 | 290 | The fast path |

The fast path needs a proof that 16 products fit 16 bits. Counts are scaled by their peak, so normal ones have a spread of about 26. Packing notes the
largest sum of squares in each half of a panel, and Cauchy-Schwarz then decides with one multiplication for 2,048 products. The sums may wrap on the way,
so the unsigned side's offset of 128 costs nothing. Both kernels read the same panels and give the same bytes, so unlike processors now agree on these products.

`code/integer_rates.py`, in Gop/s a thread with packing and the float64 sum, at 3072 x 5376 and 18 classes. Each is the middle of three runs on 32 vCPUs that share cores in pairs:

| | BLAS float32 | Spread 15 | 26 | 33 | 70 |
|---|---|---|---|---|---|
| One thread | 96 | 188 | 176 | 129 | 100 |
| 32 threads | 71 | 114 | 120 | 100 | 70 |
| The same with chains of 4 words | 66 | 106 | 98 | 87 | 61 |
| Of 6 | 66 | 113 | 108 | 93 | 63 |
| Of 12 | 70 | 128 | 126 | 72 | 67 |

So the gain is 1.7 to 2 times, and nothing for counts that are all near their peak. We had guessed 3.5, from counting ports. The core starts only 5.1 pairs of
a multiplication and an addition in a nanosecond, not 6.4, and classes, packing and the float64 sum take about an eighth more. The rest is not explained. It is not memory:
with both panels in the first-level cache the rate was 168 to 202, and other strips, prefetches and unrollings all stayed within the noise.
A prototype's 2.3 to 2.5 times, with 7 bits, is above that mix's limit on this processor.
