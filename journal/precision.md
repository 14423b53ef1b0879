Superseded by its own section [Float64 after all](#float64-after-all). Sums no longer use float32 or probes.

# Float32 with probes, against float64 throughout

## The problem

A full-size round is 240 TFLOP of products, and float32 runs at twice the rate of float64. But the promise of 1e-6 is
only 17 times float32's rounding unit, and sites can cancel each other.

All figures are from `python -m journal.code.precision`, on one core of an AMD EPYC (Zen 5) that other jobs were
loading. Times are CPU seconds, medians of three runs taken in turns. The load moved them by up to a third between runs.

## Speed and batch width

| Way | 1024 x 1024, 1,000 sites | 4096 x 4096, 200 sites | Error at 4096 |
|---|---|---|---|
| Float64 throughout, 256 components a batch (the fallback) | 0.85 s | 2.77 s | the reference |
| Float32 in numpy and BLAS, 256, no probes | 0.55 s | 1.82 s | 3.1e-7 |
| The same, 1,024 | 0.65 s | 1.43 s | 2.6e-7 |
| Native float32 with probes, 64 | 0.45 s | 1.31 s | 1.4e-7 |
| The same, 128 | 0.29 s | 0.98 s | 1.4e-7 |
| **The same, 256 (shipped)** | 0.27 s | 0.91 s | 1.6e-7 |
| The same, 512 | 0.29 s | 0.95 s | 1.6e-7 |
| The same, 1,024 | 0.29 s | 0.98 s | 1.7e-7 |

BLAS has the better product: in isolation ours reached 144 GFLOPS against its 158. It loses on what surrounds the
product. It writes a float32 temporary that a second pass must add to the float64 sum, and numpy needs a dozen calls to
prepare each site. The native loop adds each tile to the sum while it is in cache, and takes one call for a site.

Owning the loop also halves the error. It sums 64 products at a time, then sums those sums. Chains of 128 or 256 were
about 4% faster.

A second run on 4096 x 4096 gave 2.31 s for float64, 1.44 and 0.97 s for BLAS, and 1.21, 1.02, 1.04, 0.93 and 0.82 s for
the native widths. So batches wider than 256 may gain up to a fifth there, and they gained nothing on 1024 x 1024. We kept
256: it holds any one site, takes the least memory, and leaves the least to multiply after the close.

## Differences against the plain form

200 sites on 512 x 512, both in the native loop:

| Head's norm / update's norm | Plain | Differences |
|---|---|---|
| 9 | 3.6e-7 | 1.5e-7 |
| 52 | 1.9e-6 | 8.7e-8 |
| 1,071 | 3.0e-5 | 1.4e-7 |
| 14,041 | 3.8e-4 | 1.5e-7 |

The plain form would fall back in every round once the head is about ten times a round's update.

## How often the fallback fires

A mean is trusted up to an estimated error of 3e-7. Each row is 100 rounds on 192 x 256, with 20 sites unless it says otherwise.

| Sites | Fall back | Worst real error among the trusted |
|---|---|---|
| 1, 20 or 200 ordinary sites | 0 | 1.8e-7 |
| Fresh adapters; steps of 1e-6; bfloat16 factors at scale 32/3 | 0 | 1.9e-7 |
| Every row of `A` moved by 0.45 | 0 | 2.6e-7 |
| Every row of `A` moved by 1 | 14 | 3.1e-7 |
| Every site rescales its factors, by 1.2 or by 4, and barely trains | 100 | |
| Two opposed sites, half of whose update survives | 0 | 2.0e-7 |
| Two opposed sites, a tenth or less survives | 100 | |

A matrix that falls back costs about four times the usual, and its uploads are read again.

The probes follow the differences, before they are rounded to float32. Probes of the plain form would carry noise of
1e-16 times the head, and would distrust an update of exactly zero. They check the rounding, not the algebra: the tests
do that against a naive sum.

Eight probes give an estimate, not a bound. In 5,000 cancelling pairs of sites for each shape, the estimate was 0.57 to
1.84 times the real error on 64 x 64, 0.31 to 2.06 on 3 x 5, and 0.29 to 1.88 on 1 x 1. None was trusted with an error
over 1e-6. The worst case is an error of rank one, and it is why the threshold is 3e-7 and not 5e-7.

## The other steps, before the work on pulls

These figures of `benchmarks/arithmetic.py` come from a fast core (Zen 5, AVX-512, about 175 GFLOPS) of a busy machine, and each range spans two
runs. There, seven matrices of 1024 x 1024 merged in turns, with cold caches, reach 63 to 66% of the product's rate.

| A round of 20 sites | Adding them | Mean | Head and residual | Grid |
|---|---|---|---|---|
| 4096 x 4096 | 59 to 95 ms | 80 to 126 ms | 188 to 291 ms | 48 to 64 ms |
| 576 x 1536 | 4.5 to 7.4 ms | 4.6 to 7.1 ms | 13 to 18 ms | 4.4 ms |

| Other work | Figure |
|---|---|
| Folding a rank-4 site's tail into 4096 x 4096 bfloat16 weights | 30 to 43 ms, so 7 to 10 s for 224 matrices |
| Checking float32 factors | 8 to 14 GB/s |

## Wrong guesses

- One matrix at a time made stacking look cheap. With 7 matrices of 1024 x 1024 taken in turns, as a merger does, the
  rate fell from 118 to 76 GFLOPS, because each site found its batch out of cache. Prefetching brought it back above 100.
- We suspected cache conflicts from the batch's power-of-two stride. Once the loop prefetched, padding changed nothing.
- One native call for each site still has to win the GIL back once. Beside a thread that was busy in Python, 300 sites
  took 1.34 s at the default switch interval of 5 ms, 0.26 s at 0.5 ms, 0.17 s at 0.1 ms, and 0.16 s alone.

## Float64 after all

All of the above is the design up to 0.7.0, and `journal/code/precision.py` runs on that release. Its probes let a sum outside 1e-6 through
[once](bugs/probes-miss.md), and after a second check was added, [again](bugs/probes-trusted-parallel-components.md). We wanted a check that is sound, or that fails as rarely as a hash.

| Option | Numbers | Verdict |
|---|---|---|
| A worst-case bound on the float32 sum | Chains of 64 and the factors' rounding give about 70 units, or 4e-6, even if nothing cancels | It would pass no round |
| More probes | An error of rank one gives a chi-square. To tell 3e-7 from 9e-7 with a chance of 2^-128 takes 136. They are in float64, so at a width of 1,024 they add half of the product's time, and they cost a move as much as float64 does | Not built. Their seed is also public, so the chance holds only for factors that do not depend on it |
| Float64 by the old fallback, in numpy | Three times the float32 loop, by the table above | Too slow for every matrix |
| **Float64 in the native loop** | Below | Sound, and it deletes the checks, the split of the move, a kernel and the second summing |

Rounded uploads stay in int8, whose products are exact. What is left of the error is the residual's rounding, at most 1e-7 of the update, and float64's own.
That rounding needs the update's norm. Where Gram matrices lose it, since the terms cancel, we form the product block by block and measure that.

`python -m benchmarks.goals pilot stand-in --rounds 2` ran in turns on a fresh 32-core AMD EPYC, whose host was busy in some runs. These are the second rounds:

| | 0.7.0 | Float64 |
|---|---|---|
| `stand-in`, turnaround p99 | 15.3, 18.1, 17.6 s | 22.0, 19.4, 15.1 s |
| `stand-in`, the nodes' CPU | 215, 234, 229 s | 291, 276, 243 s |
| `stand-in`, error | 3e-7 to 4e-7 | 6e-8 to 7e-8 |
| `pilot`, turnaround p99 | 7.0, 8.9, 9.7 s | 7.9, 9.6, 7.8 s |
| `pilot`, the nodes' CPU | 30, 34, 36 s | 34, 41, 33 s |

A stack holds 256 components where it held up to 512, in the same bytes. So a round of 257 to 512 components now needs its dense sums.
A narrow matrix's stack had fewer than 512, and has grown. Over shapes from 17 to 262,144 a side, the least node grows by at most 12.5% and 336 MiB, for 262,144 x 768.

**A wrong guess.** We expected twice the nodes' CPU, since the product's rate halves. At these sizes, receiving and decoding take most of it.
