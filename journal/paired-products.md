# Products that keep more of a core busy

The integer products are 10% quicker on Zen 5, and the float64 products 14%. On Zen 4, pairs add 7 to 20% to the integer products' rate, and lose 18% in float64. Both give the same bytes as before. The sums beside the integer products take half of their time.

## The problem

Products are the largest part of a node's CPU, for rounded uploads and for lossless ones. On one core of Zen 5, the integer kernel reached 770 of the 920 Gop/s that its multiplications allow.
The float64 kernel reached 87 of 117 GFLOPS.

## What each change gains

One thread of a busy VM. Old and new took turns in one process, on tasks of 1,024 rows, and each figure is the median of one such run.

| Change | Before | After |
|---|---|---|
| Integers: a band goes from its registers into the total, whose lines it has fetched meanwhile | 786, 762, 760, 772 Gop/s | 856, 836, 820, 846 |
| And half of the components are paired | | 891, 883, 842, 894 |
| Integers: only the next left panel is fetched, where two whole blocks had crowded the second-level cache | 823, 772, 778, 769, 821; in pairs 796, 761, 782, 792, 873 | 829, 794, 800, 778, 831; in pairs 862, 781, 846, 763, 907 |
| Float64: the same fetching, the next left panel's too, and sums that the compiler cannot copy around | 86, 87, 87, 88 GFLOPS | 100, 100, 99, 101 |
| The linear sums and the probes with AVX-512, for all components of one place together | 0.57 to 0.75 ns a count | 0.32 to 0.36 |

**Our first try at the fetching gained nothing.** It asked for all 40 lines of a band at once, and the band still waited for them for a tenth of its time. One line for each turn of the loop does not.

The probes gained nothing from AVX-512 until each strip of them was copied. Their rows are a power of two apart, and did not begin on a cache line.

## Pairs

Winograd's inner product trades a multiplication for two additions. We had [rejected it for AVX2](fewer-products.md#not-built), whose kernel keeps the adding units busy anyway.
With VNNI, two of an AMD core's four vector units stand idle. A bare loop ran at these rates, in four runs on a host whose other tenants share the cores:

| Of each few words | Limit | Measured, over the plain loop |
|---|---|---|
| All are paired | 1.33 | 0.97 to 1.25 |
| Two of three | 1.5 | 1.02 to 1.25 |
| **Two of four**, which is a run | 1.33 | 1.07 to 1.25 |

In the real kernel Zen 5 gained 5% with one thread busy, and lost 13% with four (`code/paired_rates.py`). Two threads share each core's front end, and pairs take more instructions.
Zen 4 takes twice as long for each vector instruction and no longer for the rest, so only it is given pairs. One idle server gave 446 Gop/s in place of 373 with one thread, and 356 in place of 333 with four, in a single run each.
Intel's cores add in the units that multiply.

A pair's sums must fit 8 bits. Packing notes each component's peak in each band and panel, and one addition of two 64-bit words then shows whether a run is safe. The others are multiplied out.
Counts with an RMS over 22 would take that way too often, and are not paired.

## Pairs in float64, which lost

**On Zen 4 they ran at 43 GFLOPS, and the plain kernel at 52. With four threads it was 40 and 49.** A node of the brief's size took 222 CPU s with them, and 203 in the run before, which also lacked other changes.
We had expected a third more from its idle adders, on the strength of Zen 5's bare loop, and do not know what holds Zen 4 back. On Zen 5 they gained nothing. [The patch](code/float_pairs.patch) has the code and its tests.

At the brief's size with lossless uploads, the float64 products are nearly half of a Zen 4 node's CPU, and that kernel is at its multiplications' limit. We paired two of every three components, where both sides of a matrix have 2,048 or more.

Adding the two sides' values would drown the smaller, so a batch is first scaled by powers of two. With u = 2^-53, and C the sum of the components' norms:

1. Each component's sides get norms within a factor of 2 of each other. Then `|L| |R|` is at most 1.25 C, in Frobenius norms.
2. Each row of L and each column of R gets a norm from 1 to 2. An entry's products then add up to at most 2.25 times its row's norm times its column's, and its offsets to 1.25 times.
3. They are summed in three chains, so a product meets at most 65 roundings, and an offset 34.

So the error's norm is at most (2.25 x 65 + 1.25 x 34) x 1.25 u C = 236 u C, where the plain kernel's bound is 256 u C. On normal values it measured 4.1e-16 of the product, against 5.4e-16.
Rows and columns of zeros stay zero. What is lost is a bound for each entry by its own terms, which no promise uses: the residual is rounded to one step for the whole tile.

## Not built

| Idea | Why not |
|---|---|
| Strassen's method in float64 | Computed: an eighth at most, and a batch of 256 is too shallow to pay for its further passes over the sum |
| Clip the paired counts, and add what they lose afterwards | Computed: 4 to 7% of the time, where the check takes under 1% |
