# Checking every rank's start by a sample

## The problem

Release 0.6.0 [made every entry of every rank's start](bugs/start-only-likely-within-a-unit.md) to keep promise 6. At a head of rank 64 that took
137 to 188 ns a weight with AVX-512 and 316 with AVX2, which was three quarters of finishing. At rank 256 it took 891 ns. The promise had to stay as it was.

Three things make a cheaper check hard. The dither is fixed and public, so weights can be chosen against it, and no argument may treat it as random.
Real weights have outliers, which a uniform sample misses. And an aged start is 0.95 units off, so only a tenth of the squared limit is left to spend.

## The options

| Option | Verdict |
|---|---|
| Bound each entry's rounding by a whole unit, or by its further neighbour | The grid takes 0.74 of the squared limit, and that bound at least 0.58. It never decides for an aged model. |
| Check only the ranks in use | A site may pull any rank later. Five ranks would also still take over 10 ns. |
| Make in full only the entries whose rounding can differ between ranks | A head of 2% of the weights spans several units, so that is nearly all of them. |
| A uniform sample, as in 0.5.0 | One entry can break the promise by itself. It is unsound at any size. |
| Sample blocks of 8 x 32, with the full check's loop | The least number of draws does not fall with the variance. By our count it is 0.5 to 1.5 M entries. Not built. |
| Seed the sample by a hash of the inputs | It needs one more hash of the residual, and lets an attacker try again offline. Secret draws give the same bytes too, as shown below. |
| **Draw single entries in secret, in proportion to a bound on each** | Chosen |

## The argument

Take one entry. Let `g` be the grid's error there, `e[k]` the error of the start of rank `k`, `u` the unit of the merged weight, and `w` the unit that
the survey took for it. The survey may leave out the head, so `w` need not be `u`. Capitals are norms over the tile. `G` and `W` are known in full.

**The claim.** The promise is `E[k] + a[k] <= U`, where `a[k]` allows for a pulled `B` in float32. Let `s = 1 - a[k] / W`. For any `s` between 0 and 1,
`(E + a)^2 <= E^2 / s + a^2 / (1 - s)`. So the promise holds if

    the sum over the entries of t[k]  <=  s^2 W^2 - G^2,   where   t[k] = e[k]^2 - g^2 + s (w^2 - u^2)

**The bound.** At any rank, a site rounds a value of at most `|base| + (|count| + 1) step + reach`. The reach is a row's norm in `HB` times a column's norm in `HA`,
with the components balanced, and by Cauchy and Schwarz no tail exceeds it. Let `v` be 1.25 times the unit of that size. The last rounding moves a value by less than
a unit, *whatever the dither*. The quarter covers the tail's float32 sum, which is off by at most an eighth of a float16 unit at the largest rank. So
`|e[k] - g| <= v`, both `u` and `w` are at most `v`, and

    |t[k]| <= m = 2 v (largest g + v)

The largest `g` is a step, or half of one in the centred reading. One pass sums `m` over the tile, to `M`.

**The bet.** Draw entries independently, each with a chance of `m / M`. Then `y = t[k] / m` lies between -1 and 1, and its mean is the sum of `t[k]` over `M`.
Call the claim's right side over `M` the *room*. If the claim is false, `1 + stake (room - y)` has a mean of at most 1 and is never negative. By Ville's inequality
the product of those factors *ever* reaches `x` with a chance of at most `1 / x`. So the merger may look as often as it likes, and stop when it has enough.
It tries ten stakes and asks for `10 * 2^128`. It keeps only the sums of `y` and `y^2`, since `log(1 + c d) >= c d + (c + log(1 - c)) d^2` for `d >= -1`.

A grid passes only if the bets of all ranks are won. A bad grid has a rank whose claim is false, so it passes with a chance of at most 2^-128, with no factor for the number of ranks.
The same bet with the signs turned rejects a grid. If neither is won by the time a fifth of the entries are drawn, the full check decides.

**The same bytes.** The draws come from the operating system, after the inputs are fixed. Whatever they are, the answer is the full check's, so two nodes still make the same result.
The claim is a little stricter than the promise, by about `a / W` times the square of `1 - U / W`. That is too little for any sample to prove:
in 16 bits `a` is tiny, and in float32 the survey always includes the head.

**Rounding.** The bounds are made in float32, in units of a step and enlarged by 2^-10. They are summed in lots of 128 entries, and a draw works its lot out again.
Those sums make the chances uneven by about 1e-6, so the room is lessened by 1e-5. A grid whose counts overflow has an infinite error, and is never checked.

**Where the bound fails,** the full check decides too: if a tail could leave float32's range, if a weight is not finite,
or if the head has a factor so small that sites pass over it.

`tests/arithmetic/test_sampling.py` checks each step by itself. The terms of all entries add up to the full check's errors, no term exceeds its bound,
each entry is drawn by its bound, and the exact chance of a false proof is under 2^-128 for draws of 1 and -1.

## What it takes

One thread of a fully loaded Xeon, at rank 64. Aged starts are 0.92 to 0.95 units off.

| Nanoseconds a weight, AVX2 | Full check | Sample, young | Sample, aged |
|---|---|---|---|
| 3072 x 5376 | 316 | 1.6 | 3.1 |
| The same with AVX-512 | 188 | 1.4 | 2.6 |
| 768 x 2048 | | 5.8 | 15 |

The bounds' pass is 0.85 of that. A draw takes about 0.7 microseconds, and their number does not depend on the size of the tile. So small matrices gain less,
and one of under 20,000 entries goes straight to the full check. An aged one of up to about 100,000 pays for both.

We took every matrix of three layers of two real checkpoints, in each of the three dtypes. The head was random, at a tenth of the weights. The residual was random too.

| Draws: median, and most | Young | Aged | Left in doubt |
|---|---|---|---|
| SmolLM2-135M, 21 matrices | 4,096; 5,120 | 22,010; 26,412 | 0 of 126 |
| GPT-2, 12 matrices | 4,096; 5,120 | 20,176; 26,412 | 0 of 72 |

## What we got wrong

**Float32 was in doubt in 19 of 33 aged cases.** The sample was right: those starts were 0.99 to 1.02 units off, because the allowance for `B` came on top of
a grid that had been given its whole share. The steps now leave room for the allowance, and no case is left in doubt.

**An eighth of the entries was too few** for SmolLM2's matrices of 192 x 576, which then paid for both checks. A fifth is just enough.

**Giving up early lost a rejection.** We skipped the sample where the room was too small for it to win. One huge entry makes the room tiny, and is just what a sample rejects at once.

**We expected 0.25 microseconds a draw.** The 65 tails must be summed in a site's order, which takes 2,000 additions, and finding the entry in its lot costs half as much as judging it.
A short way to round normal numbers, with smaller batches of draws, gained only a sixth.
