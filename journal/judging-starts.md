Superseded in part by [one rule for starts](one-rule-for-starts.md). The signs, and the tests of the factors that need no history, remain for uploads without a proof.

# Judging an upload's start by its factors

[signed-starts.md](signed-starts.md) has what was added later, and the present figures.

## The problem

The merge subtracts the start that an upload claims, and the stamp shows only where the config came from. A fresh adapter made from
the pulled config erased 93% of the round before, one whose factors PEFT had not loaded erased all of it, and a resumed checkpoint
had its old update counted again. Each was accepted.

## What is compared

Every gateway holds the head anyway, so the check is there and covers every route. `arithmetic/ancestry.py` has it.

- **Lost start.** Training adds to a row of A and leaves what was there. Unrelated rows of length n have a cosine of about
  1/sqrt(n); call that one deviation. A matrix has kept its start if half of its nonzero rows are 4 deviations or more from chance,
  or if its product still holds half of the start's, which covers components that were mixed anew. One lost matrix refuses the upload.
- **Older start.** Rows are compared with the claimed head, the one before, and the one that the site last started from. The leaning
  is -1 for the claimed one and 1 for the older, and above 1/3 is refused.
- **No movement.** The factors equal the start, cast through any of the three dtypes.

## Margins

From `code/upload_figures.py`, over all sites, matrices and rounds of the runs in [upload-coding.md](upload-coding.md). The fresh
adapters were really trained. A resumed one is last round's factors plus this round's change.

| Run | Deviations, right start (needs 4) | Fresh adapter | Its matrices caught | Leaning, right start (under 0.33) | Resumed |
|---|---|---|---|---|---|
| slow, 2e-4 | 24 to 39 | 0.2 to 3.0 | 96% or more | -1.01 to -1.00 | 0.93 to 1.00 |
| notes, 3e-4 | 24 to 39 | 0.2 to 2.5 | all | -1.11 to -1.00 | 0.73 to 1.00 |
| code, 3e-4 | 24 to 39 | 0.1 to 2.2 | all | -1.01 to -1.00 | 0.97 to 1.00 |
| prose, 3e-3 | 23 to 37 | 0.2 to 8.5 | 75% or more | -1.07 to -0.96 | 0.65 to 1.00 |
| notes, 1e-2 for 100 steps, which diverged | 5.6 to 19 | 0.3 to 3.0 | all | no verdict | no verdict |

No right start was refused. The deviations are about one over the RMS move of an entry of A, whatever the width, so the limit is a
move of 0.25. At a scale of 2 and weights of 0.02, the default `max_update` refuses far less than that.

## What lost

- **The product alone.** A site may rightly undo the last round, and a fresh adapter relearns part of what its base lacks.
- **B, for the resumed checkpoint.** Right starts scored -1.2 to 0.0 and resumed ones -0.5 to 1.0, which overlap: a site's own update
  is near the mean that moved the head. A works because each round's SVD turns and rounds its rows in a way that no training does.
  If the head is ever held still from round to round, measure this again.
- **A mark in the pull,** such as signs that depend on the version. It would be certain, but would spoil an optimizer's kept state and
  every program that builds its start from the head.
- **Module names alone.** PEFT may load factors rightly under other names. Names decide only that a pulled layer is missing.
- **Letting `--assume-start` override these checks.** The refusal for a missing stamp advises that option, and a user whose factors
  failed to load believes that they did. So it vouches only for what the factors cannot show for certain.

## What careless use found

A tiny Llama with plain PEFT and Trainer got three more wrong starts accepted.

- **A checkpoint that is resumed round after round.** It was refused in three rounds and accepted in the fourth, which followed a quiet
  round: the version before was then no different from the claimed one, and a site that never counted has no last start. Comparing with
  every kept version would multiply the gateway's work and still end after 8 rounds. The checkpoint began at a start that this site
  had, so the workspace keeps 64 KB of each of its last 64, and the site runs the same comparison before it sends.
  A push with curl has no workspace and is rare, so for it the gateway does compare the kept versions.
- **`lora_alpha` edited after the pull.** Halving it erased half of the head, and doubling it counted the head twice. The factors alone
  cannot tell, since a second round may rightly double the first. The stamp now carries the pulled scale. Where the saved scale differs,
  the start's coefficient in the product decides whether the factors made up for it.
- **The original checkpoint under the pulled adapter.** The config still names the pulled base, but PEFT's model card names the one
  that was loaded. A path proves nothing, since sites copy the base elsewhere, so two of its matrices are compared if it is on this machine.

## Resuming at rank 0

There is no start to compare with, so the site's entry in the ledger keeps 1 KB of its last fresh adapter (`arithmetic/sketch.py`). That
covers curl and a lost workspace alike. A does not tell, since the same seed gives the same A. We expected B to tell, and it does only
in part. A Llama of width 64, random or pretrained for 200 steps, trained at rank 8 for 20 steps of AdamW, at 2e-4, 2e-3 and 1e-2,
for two rounds from one seed, gave 12 cases of each kind:

| Next adapter | Coefficient of the last B | Ratio of norms | Refused |
|---|---|---|---|
| Fresh, the same batches | 0.13 to 0.94 | 0.80 to 1.06 | 0 |
| Fresh, other batches | 0.05 to 0.89 | 0.82 to 1.16 | 0 |
| Fresh, 40 steps | 0.19 to 1.78 | 1.17 to 2.07 | 7 |
| Resumed for 5 steps | 0.84 to 1.21 | 0.97 to 1.23 | 4 |
| Resumed for 20 steps, other batches | 0.59 to 1.80 | 1.21 to 1.94 | 11 |
| Resumed for 20 steps, the same batches | 0.77 to 1.85 | 1.23 to 1.95 | 11 |

The limits, 0.7 and 1.15, were chosen on these cases. At a low rate the gradient hardly changes, so resuming for 20 steps and training
afresh for 40 give the same factors (1.81 and 1.95 against 1.76 and 2.07), and no test can part them. `--assume-start` therefore overrides
this check. The coefficient alone would have refused a site that runs the same script each round, which is the commonest right use.

## Ranks 1 and 2

One right upload was refused in about 170 pushes of a run with rollbacks: rank 1, width 64, a rate of 1e-2, from the site that dominated the
merge, in the round after a rollback. The likely cause is that training from a restored version retraces the rounds that were undone, and that
the SVD has no other rows to mix a lone one with. Up to rank 2, a restored version is therefore not compared with the undone ones, and
`--assume-start` overrides any other leaning. That run was not repeated; a test builds the case instead.

## After a rollback

Sites of rank 4 were then refused too, all three in one round and again after each discard, so the rounds stopped. The rank was never
the cause. The leaning assumes that the other version lies behind the start, and an undone one lies ahead, where training goes.

A round moves a head's rows in two ways. They follow the sites' mean change, which training can retrace. And the SVD rotates them among
themselves, which training has no reason to do. So a leaning to any version but the one that the start was merged from now counts only if the rows
also share that version's *turn*: the antisymmetric part of their cosines with the claimed rows. The rule needs no list of undone versions, which a
site that missed the rollback would lack.

Percent refused, from `code/retracing.py`: Adam on one matrix of width 256 through the real heads, with 1, 3 or 8 sites, rates of 1e-4 to
1e-2, 5 to 60 steps and 1 to 3 rounds undone. A cell has 729 cases, and 486 in the last two rows. Each gives the leaning alone, then with the turn.

| Rank | 3 | 4 | 8 | 16 |
|---|---|---|---|---|
| Right start | 6.7, **0.3** | 4.8, **0** | 1.5, **0** | 0, **0** |
| Right start, and twice the steps of the undone rounds | 16.2, **0.8** | 13.7, **0.3** | 4.3, **0** | 0.3, **0** |
| Resumed from an undone version | 95.6, **88.2** | 98.8, **94.0** | 100, **99.5** | 100, **99.7** |
| No rollback, right start | 0, **0** | 0, **0** | 0, **0** | 0, **0** |
| No rollback, resumed from 2 or 3 versions back | 50.6, **50.4** | 60.3, **60.1** | 82.7, **82.7** | 97.9, **97.9** |

`--assume-start` overrides what is left, in the round after the rollback. In later rounds a site has to pull into a new folder. Ranks 1 and 2 have
no turn or a single one (17.6% and 1.5% of right starts refused), so they still skip the undone versions, and the workspace forgets those.
The last row is lower than the margins above suggest. This toy trains one direction steadily, so a resumed adapter catches up with the head.

| What lost, at rank 4 | Right starts refused | Resumed ones refused |
|---|---|---|
| Never comparing with undone versions, which hold the update that the admin wanted gone | 0 | 0 |
| A leaning of 0.8 | 1.5 | 88.5 |
| Every single row must lean | 2.2 | 89.8 |
| Comparing with the site's own last push, one round undone (the head gives 13.2 and 97.1) | 5.8 | 95.1 |

## What is not seen

At rank 0, a checkpoint that was resumed for a few steps or from before the site's last upload, unless it is the same bytes. Above it, one
that neither the cluster nor the workspace has the start of, or after training so hard that its rows are far from both heads. One fresh
matrix among right ones is missed up to a quarter of the time at a rate of 3e-3.
