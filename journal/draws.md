Superseded by [one rule for starts](one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Knowing a fresh draw, and a start of the other kind

Round 1 rightly takes a fresh adapter. The head then spans that seed's rows of A, so [the next draw from it](bugs/afresh-from-one-seed.md) looks like the start with its components mixed anew,
and learns the start's product again. [A checkpoint from across rank 0](bugs/resumed-across-rank-0.md) passed for a like reason.

Such an adapter has half of its rows on the wrong side of the [version's signs](signed-starts.md), and ordinary training has none there. That alone would part them. But a trainer may negate, reorder or
factor its components, and so each rule of `arithmetic/draws.py` needs a second sign of a draw.

## The rules

A matrix is *foreign* to its start if rows are across, unless an SVD made them (they are orthogonal, or at rank 1 have length 1 or that of B), or, above rank 2, each is mostly one row of the start.

| Who | Refuses | With `--assume-start` |
|---|---|---|
| The cluster | An upload in which three quarters of the matrices look as PEFT draws them, and an eighth are also foreign. Such rows have a length of 0.5 to 0.8, where a pulled one has 1, and a flat spread. Above rank 2, matrices whose every row is still its start's count towards the three quarters: a trainer that mixes components leaves none such, and a partial load does. | Passes at ranks 1 and 2 |
| A workspace, above rank 0 | Rows that are foreign, and have the signs of a fresh adapter that it sent in an earlier round, with a median cosine of 0.3 | Passes at ranks 1 and 2 |
| A workspace, at rank 0 | Rows that have the signs of a start that it pulled earlier, with a median cosine of 0.6 | Passes, since a site may keep A and set B to zero |

A workspace compares at least 14 rows. The signs are a hash, so a right adapter matches one sample by chance once in 16,000 times at most, and only if its rows are that near.

Its sample of a pulled start has the leading matrices and 14 rows of every other linear target, since a later adapter may have [fewer targets](bugs/resumed-with-fewer-targets.md). That of a draw is taken, above rank 2, from the matrices that are
foreign to their starts, since [the leading ones may have been loaded](bugs/some-matrices-from-one-seed.md).

## Figures

From `python journal/code/same_draw.py first` and `second`: a random Llama of width 96 with 14 matrices, really trained for four rounds through the real heads by one or two sites. The rounds merge pulled adapters,
fresh ones in their place, or fresh ones at rank 0, always from one seed. Rounds 2 to 4 are judged. "Before" is the cluster's other rules in `ancestry.py`, with no older heads. A Learner's marks and the sketch are left out.

| Refused | Of | Before | By the cluster | With a workspace | And vouched for |
|---|---|---|---|---|---|
| WRONG: afresh from the same seed | 864 | 519 | 751 | 863 | 725 |
| WRONG: resumed, at rank 0, then pulled | 216 | 96 | 167 | 216 | 168 |
| WRONG: resumed, pulled, then at rank 0 | 216 | 90 | 90 | 179 | 48 |
| right, as trained from the pull | 648 | 47 | 47 | 47 | 39 |
| right, all kinds | 4,536 | 416 | 418 | 418 | 383 |

The two right ones that are newly refused have rank 1, were negated at random, and were shortened to the length of a draw by weight decay, under a head that had grown from one.
The cluster cannot tell them from that draw, and `--assume-start` passes them.

Four layers of DistilGPT-2 went through PEFT, a Trainer and a real cluster at ranks 1 and 16, with AdamW at 2e-4 and 3e-3 and SGD at 0.1. All 12 right pushes after round 1 passed. The same seed was refused 6 times of 6 from the site
that had sent it, and 5 of 6 from a new one. The miss was rank 1 at 3e-3.

No figure of `journal/code/wrong_starts.py pulled` or `hard` changed.

Below, a cell has the same four counts, and columns are ranks and then trainers. The limits were chosen on the first six trainers.

| Refused | Of | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|---|
| WRONG: afresh from the same seed | 54 | 19, 38, **54**, 19 | 30, 49, **54**, 30 | 29, 46, **54**, 54 | 34, 50, **54**, 54 | 34, 50, **54**, 54 | 32, 49, **54**, 54 |
| WRONG: afresh from the same seed, other batches | 18 | 4, 14, **18**, 4 | 3, 14, **18**, 3 | 6, 16, **18**, 18 | 10, 18, **18**, 18 | 9, 17, **18**, 18 | 12, 18, **18**, 18 |
| WRONG: resumed, at rank 0, then pulled | 18 | 3, 10, **18**, 2 | 5, 12, **18**, 5 | 5, 14, **18**, 18 | 7, 15, **18**, 18 | 6, 16, **18**, 18 | 9, 18, **18**, 18 |
| WRONG: resumed, pulled, then at rank 0 | 18 | 14, 14, **17**, 0 | 11, 11, **18**, 0 | 8, 8, **18**, 8 | 6, 6, **18**, 6 | 6, 6, **18**, 6 | 5, 5, **18**, 5 |
| right, at rank 0 from the same seed | 54 | 4, 4, **4**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, factored by an SVD | 54 | 0, 0, **0**, 0 | 1, 1, **1**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 |
| right, factored by an SVD, balanced | 54 | 0, 0, **0**, 0 | 1, 1, **1**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 |
| right, negated at random | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, pulled | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, reversed | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 |
| right, rotated | 54 | 0, 0, **0**, 0 | 1, 1, **1**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 |

| Refused | Of | AdamW 2e-4 | AdamW 3e-3 | AdamW 1e-2 | AdamW 3e-3, decay 5 | SGD 0.02 | SGD 0.4 |
|---|---|---|---|---|---|---|---|
| WRONG: afresh from the same seed | 54 | 28, 54, **54**, 44 | 24, 49, **54**, 42 | 44, 44, **54**, 48 | 27, 27, **54**, 44 | 28, 54, **54**, 44 | 27, 54, **54**, 43 |
| WRONG: afresh from the same seed, other batches | 18 | 0, 18, **18**, 12 | 7, 15, **18**, 12 | 17, 17, **18**, 17 | 11, 11, **18**, 14 | 0, 18, **18**, 12 | 9, 18, **18**, 12 |
| WRONG: resumed, at rank 0, then pulled | 18 | 0, 18, **18**, 12 | 6, 9, **18**, 12 | 13, 13, **18**, 16 | 11, 11, **18**, 13 | 0, 18, **18**, 12 | 5, 16, **18**, 14 |
| WRONG: resumed, pulled, then at rank 0 | 18 | 14, 14, **18**, 8 | 9, 9, **18**, 4 | 2, 2, **18**, 0 | 0, 0, **17**, 0 | 14, 14, **18**, 8 | 11, 11, **18**, 5 |
| right, at rank 0 from the same seed | 54 | 0, 0, **0**, 0 | 4, 4, **4**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, factored by an SVD | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 | 0, 0, **0**, 0 | 1, 1, **1**, 0 |
| right, factored by an SVD, balanced | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 | 0, 0, **0**, 0 | 1, 1, **1**, 0 |
| right, negated at random | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, pulled | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, reversed | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, rotated | 54 | 0, 0, **0**, 0 | 1, 1, **1**, 0 | 0, 0, **0**, 0 | 9, 9, **9**, 9 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |

The second six were run afterwards. They changed one limit: the share of three quarters had held only at ranks 1 and 2. The two hardest lose the rows of right adapters too, which [the older rules refuse](bugs/hard-training-refused.md).

| Refused | Of | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|---|
| WRONG: afresh from the same seed | 54 | 36, 42, **54**, 36 | 38, 42, **54**, 38 | 36, 46, **54**, 54 | 41, 50, **54**, 54 | 42, 51, **54**, 54 | 36, 50, **54**, 54 |
| WRONG: afresh from the same seed, other batches | 18 | 9, 12, **18**, 9 | 10, 13, **17**, 10 | 10, 15, **18**, 18 | 10, 15, **18**, 18 | 14, 18, **18**, 18 | 15, 18, **18**, 18 |
| WRONG: resumed, at rank 0, then pulled | 18 | 8, 11, **18**, 8 | 9, 12, **18**, 9 | 10, 13, **18**, 18 | 12, 14, **18**, 18 | 11, 15, **18**, 18 | 11, 17, **18**, 18 |
| WRONG: resumed, pulled, then at rank 0 | 18 | 9, 9, **12**, 0 | 8, 8, **12**, 0 | 6, 6, **12**, 6 | 5, 5, **12**, 5 | 6, 6, **12**, 6 | 6, 6, **12**, 6 |
| right, at rank 0 from the same seed | 54 | 5, 5, **5**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, factored by an SVD | 54 | 10, 10, **10**, 10 | 4, 4, **4**, 4 | 5, 5, **5**, 4 | 11, 11, **11**, 11 | 15, 15, **15**, 15 | 20, 20, **20**, 20 |
| right, factored by an SVD, balanced | 54 | 10, 10, **10**, 10 | 4, 4, **4**, 4 | 5, 5, **5**, 4 | 11, 11, **11**, 11 | 15, 15, **15**, 15 | 20, 20, **20**, 20 |
| right, negated at random | 54 | 11, 13, **13**, 10 | 3, 3, **3**, 3 | 1, 1, **1**, 1 | 3, 3, **3**, 3 | 12, 12, **12**, 12 | 10, 10, **10**, 10 |
| right, pulled | 54 | 15, 15, **15**, 10 | 6, 6, **6**, 3 | 1, 1, **1**, 1 | 3, 3, **3**, 3 | 12, 12, **12**, 12 | 10, 10, **10**, 10 |
| right, reversed | 54 | 15, 15, **15**, 10 | 9, 9, **9**, 9 | 7, 7, **7**, 7 | 13, 13, **13**, 13 | 15, 15, **15**, 15 | 20, 20, **20**, 20 |
| right, rotated | 54 | 15, 15, **15**, 10 | 6, 6, **6**, 6 | 3, 3, **3**, 3 | 13, 13, **13**, 13 | 15, 15, **15**, 15 | 20, 20, **20**, 20 |

| Refused | Of | AdamW 2e-5 | AdamW 1e-3 | AdamW 2.5e-2 | AdamW 1e-2, decay 2 | SGD 0.3, momentum | SGD 0.5, decay 0.02 |
|---|---|---|---|---|---|---|---|
| WRONG: afresh from the same seed | 54 | 27, 54, **54**, 44 | 24, 44, **54**, 44 | 54, 54, **54**, 54 | 50, 50, **54**, 50 | 42, 47, **54**, 54 | 32, 32, **54**, 44 |
| WRONG: afresh from the same seed, other batches | 18 | 3, 18, **18**, 12 | 3, 11, **18**, 12 | 18, 18, **18**, 18 | 18, 18, **18**, 18 | 17, 17, **18**, 17 | 9, 9, **17**, 14 |
| WRONG: resumed, at rank 0, then pulled | 18 | 2, 18, **18**, 12 | 1, 5, **18**, 12 | 15, 15, **18**, 17 | 16, 16, **18**, 17 | 12, 13, **18**, 16 | 15, 15, **18**, 15 |
| WRONG: resumed, pulled, then at rank 0 | 18 | 14, 14, **18**, 8 | 12, 12, **18**, 7 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 14, 14, **18**, 8 | 0, 0, **18**, 0 |
| right, at rank 0 from the same seed | 54 | 0, 0, **0**, 0 | 5, 5, **5**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 0, 0, **0**, 0 |
| right, factored by an SVD | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 29, 29, **29**, 29 | 27, 27, **27**, 26 | 1, 1, **1**, 1 | 8, 8, **8**, 8 |
| right, factored by an SVD, balanced | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 29, 29, **29**, 29 | 27, 27, **27**, 26 | 1, 1, **1**, 1 | 8, 8, **8**, 8 |
| right, negated at random | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 16, 16, **16**, 16 | 22, 22, **22**, 22 | 2, 2, **2**, 1 | 0, 2, **2**, 0 |
| right, pulled | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 19, 19, **19**, 16 | 22, 22, **22**, 22 | 6, 6, **6**, 1 | 0, 0, **0**, 0 |
| right, reversed | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 34, 34, **34**, 34 | 28, 28, **28**, 28 | 9, 9, **9**, 4 | 8, 8, **8**, 8 |
| right, rotated | 54 | 0, 0, **0**, 0 | 0, 0, **0**, 0 | 32, 32, **32**, 32 | 26, 26, **26**, 26 | 6, 6, **6**, 1 | 8, 8, **8**, 8 |

## What lost

| Tried | Why |
|---|---|
| The length alone, with rows across | After strong weight decay it newly refused 36 of 54 right adapters that were rotated, 13 that were negated and 8 that were reversed. It also refused 22 of 54 of rank 1 that an SVD had balanced. The flat spread and the share of matrices ended that, and leave more to the workspace. |
| Only orthogonal rows as the mark of an SVD | One row shows nothing. An SVD gives it the same sign in each round, so 18 of 54 right ones of rank 1 were taken for the site's earlier adapter. |
| Above rank 2, an eighth of the matrices alone | It newly refused 6 rotated ones of rank 4 under SGD with decay, and with no way out. |
| Two thirds of the matrices for three quarters | It newly refused 6 negated ones of rank 1 for 2. |

A sample of every upload's A in the ledger would serve curl too. It was not built: it would add 1 KB to every site's entry, and nodes of 0.5.0 would read it as the sketch of a fresh adapter.

## Still open

- The same seed after hard training or with another initialisation, with curl or from a workspace that has not sent it. Above rank 2 the workspace knows it from the next round on.
- The same seed in under three quarters of the matrices at ranks 1 and 2, unless the workspace's sample lies within those. Above rank 2, in under an eighth of them where no workspace has sent that draw.
- A pulled checkpoint that is resumed at rank 0 without the first layers, which the sample comes from.
- A pulled checkpoint that is resumed at rank 0 with curl, or after training as hard as the two hardest here.
