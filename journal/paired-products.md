# Products that keep more of a core busy

The integer products are 16% quicker on Zen 5, and the float64 products 14%. Both give the same bytes as before. The sums beside the integer products take half of their time.

## The problem

Products are the largest part of a node's CPU, for rounded uploads and for lossless ones. On one core of Zen 5, the integer kernel reached 770 of the 920 Gop/s that its multiplications allow.
The float64 kernel reached 87 of 117 GFLOPS.

## What each change gains

One thread of a busy VM. Old and new took turns in one process, on tasks of 1,024 rows, and each figure is the median of one such run.

| Change | Before | After |
|---|---|---|
| Integers: a band goes from its registers into the total, whose lines it has fetched meanwhile | 786, 762, 760, 772 Gop/s | 856, 836, 820, 846 |
| And half of the components are paired | | 891, 883, 842, 894 |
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

So pairs give Zen 5 only about 5% in the real kernel. Zen 4 takes twice as long for each vector instruction and no longer for the rest, so it should gain more. We could not time one.
Intel's cores add in the units that multiply, so they are not given pairs.

A pair's sums must fit 8 bits. Packing notes each component's peak in each band and panel, and one addition of two 64-bit words then shows whether a run is safe. The others are multiplied out.
Counts with an RMS over 22 would take that way too often, and are not paired.

## Not built

| Idea | Why not |
|---|---|
| Pairs in float64 | A bare loop gained up to a third. But the two sides' values would be added before they are multiplied, so the error would no longer be small in each entry, and an untouched row would not stay zero |
| Strassen's method in float64 | The same, for an eighth |
| Clip the paired counts, and add what they lose afterwards | Computed: 4 to 7% of the time, where the check takes under 1% |
