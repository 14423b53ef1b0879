# A round that was cut short sets no measure

## The problem

A round's first uploads are refused by the last round's claims and norms, and only accepted uploads can change those. After an early pause every site claimed a few examples.
Each true claim of the next round was then [dominant](bugs/small-claims-block-every-site.md), and each true update [an outlier](bugs/short-round-makes-every-site-an-outlier.md), so no round could close.

Four earlier fixes let refused claims bear each other out. Each published a wrong weight or update, since a short round and two wrong claims leave the same numbers. The missing fact is whether the round was short.

## The design

The fact is one bit, `cut_short`, in the cover and in the upload's measures. It is no number, so it can raise no limit: at most it keeps the measure that was in force already.

| Who sets it | When |
|---|---|
| The node | The upload is accepted during a pause. That covers `push`, curl and older sites. |
| A `Learner` or `train` | It was stopped with under half of its steps, after under half of the round's time. That covers a pause that has ended again, a signal and a late start. |

A private upload never sets it, since the time that its steps took has no noise.

## What the first rule missed

The first rule made the precedent from the whole uploads, and kept the old one if over a quarter were short. Going through every use of a claim or a norm showed five more cases:

| Case | Rule |
|---|---|
| A site on a slow link has under half of every round. Such a fleet would never get a measure. | A stop by the deadline is compared with the longest of the site's last five such rounds. A pause or a signal is compared with the round's time. |
| Two large sites of eight are short. The six small ones would set a measure that blocks both. | If some were short and the rest hold under three quarters of the old total, the old claims stay. |
| Short uploads made later ones of the same round outliers. | They are left out of the round's own usual norm. |
| A round is discarded since short claims made a true one dominant, and they became the measure. | The old one stays. |
| One site of three is short in every round, or says so. The model then never got a precedent, and that site's update of 200 times the usual size was accepted. | The first precedent needs only a majority of whole uploads. If they are too few for a usual norm, the short ones fill up, and the median is still a whole one's. |
| A site's own claim is taken off the last total, which no longer has it. | Not if it was short. |

## What it costs

If a model's first round is short, its second is judged as a first round is, [by its own claims](bugs/two-wrong-claims.md).
Judging by the short round would stop every true claim.

A real jump in data or rate is still refused, since nothing tells it from a mistake that all sites share. `status` names the refused sites, and `round clear-precedent` is the admin's word that they are right.
A blocked `train` notices that within 20 s.

`tests/rounds/test_precedents.py` has the rules, and `tests/train/test_short_rounds.py` the site's half.

## On a cluster

Three nodes and three `train` sites of 60,000 records ran under `--refuse-outliers`, at a rate of 2e-6, with a pause as soon as they began. A site hears of a pause within about 3 s, so each pushed about 10,000 records.

| Release | Norms of round 1 | Round 2 |
|---|---|---|
| 0.7.0 | 0.039 | All three sites were refused as outliers. |
| With the fact | 0.041 | All three counted, with norms of 0.26, and nothing was refused. |

Our first try used the default rate and showed nothing, since the norms of a quarter of a round were nearly those of a whole one.
In that run we then raised the rate. All three sites were blocked, `status` named them, and after `round clear-precedent` they published the round without a restart.
