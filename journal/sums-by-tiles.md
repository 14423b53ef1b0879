# Sums by tiles, and no dense sum for a few sites

## The problem

A pilot of eight sites spent 47 ns a weight between their factors and the next residual. Its update has 128 components, whose product takes 5.
The rest was passes over a dense float64 sum: the linear terms, the probes, the old head, the SVD and the new head. And a node could only sum a whole matrix.

All times are CPU time on a Xeon VM with a load of 35 to 50 on 32 cores, with the AVX2 loops and BLAS's Haswell kernel, which gave 45 to 55 GFLOPS. Read the ratios.

## The design

One accumulator stacks a record once, and multiplies the stack into any tiles. Each tile is checked against its own norm, so one whose update is tiny or cancels is
redone alone. Unless it makes the head, an accumulator stacks only the rows of B from its first tile to its last.

While the components are few, nothing is multiplied until the residual is made, strip by strip. The norm comes from two Gram matrices, and the SVD runs on the factors.

The residual moves by `H + D - H_next`. The heads are far larger than that, which is why they were multiplied in float64. Now every row of the right factors is split into its
part in the new head's rows and a remainder. The first parts cancel against the new `HB` in the thin factors, in float64. What is left is small, and float32 is enough.
On really trained updates of eight sites the error is 3e-8, where a dense sum has 1.5e-7.

The probes check each strip as it is made. One that fails is taken out again and redone in float64 from the same factors, so the uploads need no second reading.
Such a strip is rounded to the residual's step twice. None of 384 strips of really trained updates failed.

## What each change gains

From the sites' factors to the next residual, in ns a weight, two runs in turns:

| Matrix | Sites | 0.6.0 | Now |
|---|---|---|---|
| 4096 x 4096 | 8 of rank 16 | 47, 46 | 21, 18 |
| | 24 of ranks 4 to 64 | 63, 61 | 47, 44 |
| | 40, which are summed densely | 73, 115 | 65, 58 |
| 2048 x 2048 | 8 | 50, 51 | 28, 27 |
| 768 x 2048 | 8 | 57, 60 | 44, 42 |
| 576 x 1536 | 8, dense | 54, 60 | 65, 61 |
| 64 x 64 | 8, dense | 745, 768 | 996, 1,323 |

The smallest matrices lose 1 to 2 ms each to the added calls. Of the first row's 21 ns, 13 are the product of 256 components: the sites' 128, and 64 for each head.
The head takes 4.4, the split 2.2 and the norm 0.9, with no line over 0.5. On 8192 x 28672 the total is 16.

| Change | By itself |
|---|---|
| Twelve sums in registers on AVX2, in place of eight | 79% to 92% of BLAS's rate, with the addition to float64. GCC spilled the sums of the unrolled loop, and then copied them around an empty barrier. One line of assembly mended it. |
| That, with bands of 64 rows for each panel of columns | The checked move went from 65% to 86% of BLAS's rate. Prefetching in bursts had cost 8%. |
| A dense sum leaves its linear terms to the move | Computed: 5 ns a weight for counted records. It needs a float32 product for the norm, where it took a float64 one. |
| Decoding with fewer conversions and no list of escapes | 19% of the time for the benchmark's rounded records, and 7% for really trained ones, with the same bytes. Lossless ones gain nothing. |
| The probes' images stay in registers for eight counted components | About 0.2 ns a value |

## What failed

- Stacking and splitting small matrices too. On 576 x 1536 the split took 24 ns a weight, more than the float64 product that it replaces.
- Integer batches of 4,096 components, to halve the passes over the sum. They were level on AVX2, and up to 15% slower with VNNI. Tasks of 64 rows were a quarter slower than those of 192 with VNNI, so they have at least 256.
- Doing all of the rANS lookups before taking any words made that loop 20 to 40% slower. Transposing the head two components at a time gained too little to keep, since that loop waits for memory.
- Measuring a record at the gateway in one pass, with loops for the common ranks, gained no more than the noise.

## What is left

For a counted value a node spends 10 ns at the gateway and 8 to decode and stack, beside 87 for the products on AVX2. With AVX-512 VNNI those are 7, 6 and 30.
So this work is only a little faster than it was, and about twice its floor. The decoder needs some 85 vector instructions for eight values in this format, which is
half of its time, and its profile is flat. The gateway's Gram matrices take 74 multiplications a value, or 2.9 ns of its 4.6. Keeping each head's own Gram matrix would save about 0.7.

A site codes a value of rank 64 in 25 ns, or 17 with AVX-512. At 27B that is 1.4 s or 0.95 s on eight cores, before its first byte. Its five Gram matrices are the largest part.
They are summed without fused multiplication, so that every processor makes the same bytes.
