Superseded in part by [one rule for starts](one-rule-for-starts.md). The signs, and the tests of the factors that need no history, remain for uploads without a proof.

# Signs by version, and other certain tests of a start

[judging-starts.md](judging-starts.md) compares an upload's rows with older heads. That test is statistical, and it has three holes. It needs the
older head. It is blind when that head equals the claimed one, as after a rollback or a discard. And it refuses right starts whose training
retraces an undone round. A mark in the start closes all three, and had been set aside for its costs. This entry takes it up again.

## The mark

Negating a component in both factors changes no weight, and training is symmetric in it. So each version negates about half of its heads'
components, by a hash of the version, the matrix and the component (`arithmetic/signs.py`). Training leaves a row of A on the side where it began.
A right start therefore has no row on the other side of the claimed head, and a resumed checkpoint has half of them there, in a pattern that
names its version.

| Where the signs could go | For | Against |
|---|---|---|
| **In the published head** | Every route and every program gets them, also `fetch`, `pull.tar` and older clients. No format changes, and nothing is undone on the way back. | An untrained matrix now has a patch. |
| In the pulled adapter only | Published data stays as it is | Programs that start from the head go unmarked. Each route would have to undo the signs before coding and hashing, and tell the cluster that it had. |
| As a rule on the rows themselves, such as the sign of a projection | Needs no head at all | Training turns a projection that is near zero. |

The earlier entry feared for programs that build their start from the head. That holds only for the second row.

**Refusing any row on the wrong side would be simpler,** but the manual lets a trainer rescale components, also by negative numbers, and a
trainer that takes its own SVD gets random signs. So the pattern must fit one earlier version. With the rows' cosines as weights, the fit of
random signs has a deviation of 1, and Hoeffding's bound gives each age its threshold: 3.3 for the version before, and 6.1 for one 1,000 versions
back. An upload with no row on the wrong side is never refused, and costs nothing, since the norms that the gateway has anyway show that.
Below 6 deviations `--assume-start` overrides. The next 64 versions are tried too, since a cluster that was restored has lost some that sites had.

The signs also acquit. Where the claimed and an older head have opposite rows and the upload is on the claimed side of them all, the older
comparison has no say. That ends the wrong refusals after a rollback.

Heads of earlier releases have no signs, and are taken to have those of their version. A checkpoint from any of them is
therefore named as the last of them. Until a round has passed, it is left to the older comparison, which also stays for adapters of few rows.
A node of 0.5.0 that merges during an upgrade makes the signs blind across that one round for its matrices, and cannot cause a refusal.

## Figures above rank 0

From `python journal/code/wrong_starts.py pulled`: a random Llama of width 96 with 14 matrices, really trained with Adam for 20 steps a round
through the real heads, with 1 or 3 sites, at 2e-4, 3e-3 and 1e-2, for 6 rounds. A resumed checkpoint has 20 more steps. Both releases judge the same
training. Columns are ranks, and a cell has how many 0.5.0 refuses and how many are refused now. Each is compared with all kept versions, as with curl.

| Refused in 0.5.0, and now | Of | 1 | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|---|
| WRONG: one fresh matrix | 60 | 55, **58** | 55, **59** | 60, **60** | 60, **60** | 60, **60** | 60, **60** |
| WRONG: resumed from 2 or 3 versions back | 42 | 22, **42** | 38, **42** | 42, **42** | 42, **42** | 42, **42** | 42, **42** |
| WRONG: resumed from an undone version | 72 | 0, **72** | 5, **69** | 72, **72** | 72, **72** | 72, **72** | 72, **72** |
| WRONG: resumed from the restored version | 72 | 0, **72** | 0, **72** | 0, **72** | 0, **72** | 0, **72** | 0, **72** |
| WRONG: resumed from the version before | 30 | 0, **30** | 19, **30** | 29, **30** | 30, **30** | 30, **30** | 30, **30** |
| WRONG: resumed, its start unknown | 72 | 0, **72** | 6, **70** | 8, **71** | 4, **69** | 13, **72** | 12, **71** |
| right | 72 | 0, **0** | 0, **0** | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| right, after a rollback | 288 | 141, **0** | 0, **0** | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| right, components negated at random | 36 | 0, **0** | 0, **0** | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| right, components reversed | 36 | 0, **0** | 1, **1** | 1, **1** | 0, **0** | 1, **1** | 0, **0** |

No row of right starts rose. The reversed ones that are refused were so before.
Rank 1 has 14 rows here, and owes its figures to the rule for [few signs](bugs/few-signs.md). A real model has hundreds of rows.
The misses are checkpoints whose rows the rounds since had turned far. The thresholds were chosen with these cases in view.

| What lost | Why |
|---|---|
| Only matrices that have a row on the wrong side | At rank 1 that leaves half of the evidence, and none of 30 checkpoints from the version before was seen. Only all matrices together would miss a checkpoint of some targets. Both are tried. |
| A bound of 1e-3 on the chance, and a fit of half of the weights | 3 to 21 of 72 with an unknown start passed at ranks 2 to 16, against 0 to 3 now, and no right start was spared. This was tried together with the row above. |
| The search for the same bytes, after a rollback | Two more steps defeat it. Without the signs it would also refuse a site that trains again to the same bits. |

**One fresh matrix.** A fresh matrix that is trained hard learns the product of its start again, which excused it. It does not learn which way each
row pointed. So a matrix whose rows are not on their side, and do not span half of the start's, is refused if three quarters of the upload's
matrices are on theirs. A trainer that mixes components anew keeps the span, and does so everywhere.

## What the signs cost

- The patch of a head that was trained is as long as before, since it mixes the old components anyway: 54,864 against 54,887 bytes at a width of 2,048 and rank 64.
- The patch of a head that nobody trained was 5 bytes, and is now 350 to 1,600. Leaving such heads alone would make the pattern depend on each matrix's history.
- An optimizer that is kept from round to round has the wrong sign in half of its first moments for some ten steps. The manual already asks for a new one. This was not measured.
- A rollback's adapter is no longer the same bytes as the one that it restores. Its base and its weights are.

## Rank 0

A Learner draws its own fresh adapter, so it can mark it: see [the bug](bugs/fresh-learner-repeats-adapter.md). After `pull --rank 0` the user draws
it, and the base has no symmetry to carry a mark that every architecture shares. So only the sketch of the site's last upload is left.

From `python journal/code/wrong_starts.py fresh`: the same model at rank 8 from one seed, for 20 or 60 steps, with a constant or a linearly
decaying rate, and a site that has all or a tenth of the weight. Columns are rates. The sketch alone judges, so a checkpoint with no step left
passes here, and is refused by its digest.

| Refused in 0.5.0, and now | Of | 2e-05 | 0.0002 | 0.002 | 0.01 |
|---|---|---|---|---|---|
| WRONG: resumed for  10% more | 16 | 0, **8** | 0, **8** | 0, **7** | 0, **3** |
| WRONG: resumed for  15% more | 16 | 0, **8** | 3, **11** | 1, **8** | 0, **3** |
| WRONG: resumed for  25% more | 16 | 8, **8** | 8, **8** | 4, **4** | 0, **0** |
| WRONG: resumed for 100% more | 16 | 16, **16** | 16, **16** | 14, **14** | 10, **10** |
| WRONG: resumed with no step left | 16 | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| right, 10% more, shuffled | 16 | 0, **0** | 2, **2** | 3, **3** | 0, **0** |
| right, 10% more, the same order | 16 | 0, **0** | 2, **2** | 2, **2** | 0, **0** |
| right, one more step, the same order | 16 | 0, **4** | 0, **0** | 0, **0** | 0, **0** |
| right, other batches | 16 | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| right, the same batches | 16 | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| right, twice the steps | 16 | 16, **16** | 16, **16** | 14, **14** | 5, **5** |

Resumed ones refused rose from 80 to 132 of 256, and right ones from 60 to 64 of 384. Whatever 0.5.0 refused is refused still. One kind of right one
is newly refused: a step added to 60 or more on the same batches, at a rate such as 2e-5. At so low a rate
it is the same arithmetic as resuming for a step. For the same reason no test of the factors can be certain here.

The new rule is for the end of a decaying schedule, which is a Trainer's default. It moves B by about 1%, with a cosine of 0.4 to 0.9 to B.
The same training again moves it as little, but sideways.

These figures leave out the row of 15% more.

| Largest such move | Least coefficient for the rule on growth | Resumed, refused | Right, refused |
|---|---|---|---|
| None | 0.7, as in 0.5.0 | 76 | 60 |
| **3%** | **0.7** | **102** | **64** |
| 3%, of which 1.4% along B | 0.7 | 102 | 60 |
| 3% | 0.95 | 102 | 55 |
| 3% | 1.05, which passes a B that holds the last one plus unrelated noise | 102 | 50 |
| 7.5% | 0.95 | 128 | 71 |

0.95 looked free, and [was not](bugs/resumed-at-rank-0-now-passes.md). The bound of 1.4% was fitted to these cases, so that no more right ones would be refused
than in 0.5.0: those resumed for 10% more gain up to 1.2%, and a step added to 60 gains 1.5%. It spares 4 right ones, and passes 21 of the 64 that
were resumed for 15% more, which are refused without it and which 0.5.0 passed too. It was dropped: a refusal can be overridden, and a wrong merge cannot be seen.

## Eight signs

An adapter of 8 components, resumed from the version before, has the very bytes of a right one whose trainer negated those components. So the threshold only
trades one error for the other. In 3,000 trials each, a bound of 4% on the chance, for 1%, refused 99% of such checkpoints where none is now. It also refused 0.2%, 0.5% and 0.6%
of right adapters of 8, 14 and 28 components that were negated at random, against 0, 0.07% and 0.13%. The bound stays,
and a perfect fit is [judged by its exact chance](bugs/few-signs.md).

## What the factors cannot show at rank 0

Take a checkpoint of 20 steps that is resumed for k more on the next base, and a fresh adapter from the same seed that takes all 20 + k there. They differ only in the base under
the first 20. The random Llama in bfloat16 at rank 8 and a constant 2e-4 gave these distances between their Bs, relative to B:

| The site's share of the round | k = 2 | k = 20 |
|---|---|---|
| All | 0.21 | 0.15 |
| A tenth | 0.024 | 0.017 |
| 1 in 2,000 | 0.0002 | 0.0001 |
| For scale: two fresh adapters that take the batches in different orders | 0.39 | 0.22 |

The other sites' updates were left out here. Where the round rounds away in the base, the two are the same computation, and so the same bytes. So a rule on the factors
that passes the fresh one passes the resumed one. The Trainer's files can [convict](bugs/resumed-at-rank-0.md). They cannot acquit, since a checkpoint that shows no read may be under `noatime`
or a copy of the one that was resumed.

## Still open

- At rank 0 without a Learner, where no `output_dir` shows it: a checkpoint whose further steps move B by under 0.15%, or by 3% to 15%. One that is [older than the site's last upload](bugs/older-checkpoint-at-rank-0.md) needs the workspace to show it.
  And a fresh adapter from the same seed that is trained much longer than the last is refused until it is vouched for.
- Above rank 0: a checkpoint whose start is gone, and which has under about 14 components in all or rows that have been turned far.
- At ranks 1 and 2, [one fresh matrix](bugs/one-fresh-matrix.md) that has learnt its start again.
- [An extra that was rounded to 16 bits](rounded-extras.md), where the site's factors do not go onward.
