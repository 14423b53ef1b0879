# What an upload of carried or resumed work claims

## The problem

A site's weight is the records that its upload was trained on. Saved work kept only a share of a round's steps, and a carried push only its number of examples.
Neither said which records those were. With a token for each record and the embedding as an extra, the exports showed these uploads:

| Case | Records in it | Claim |
|---|---|---|
| SIGTERM, and a restart after the close | 912 | 1,200 |
| A kill during the upload, and a restart in the same round | 1,256 | 2,000 |
| A site of 100 records stops its own loop early twice | at most 100 | 160 |
| A whole late round, and then one step of a loop that goes by `seconds_left` | 100 | 1 |

## Options

| Rule | Outcome |
|---|---|
| Add the claims, up to all the site's examples | The old rule. Two shuffles overlap, so 30% and 20% hold about 44%. And the bound had to be guessed from how the loop stopped, which gave the last two rows. |
| Claim the expected union of two shuffles | Not built. It needs the same guess, and claims too much for a loop that does not shuffle. |
| Keep one cyclic order while a site carries work, so that the steps are always one stretch | Not built. A site that is always short of time would take the same batches for ever. |
| Save a bit for each record | Not built. A seed and a position say the same. |
| **Save each order's seed and position, and count the records** | Chosen for `train`. |
| **Take the larger claim** | Chosen for a Trainer or a user's loop, whose order we cannot know. It is never too much, and is 30% in the example above. |

`train` goes on in the order of the steps that it resumes, in whichever round. An order also names the records and the settings. If those have changed, or an earlier release saved the work,
the order cannot be repeated, and the larger claim counts.

We kept the resumption of a user's own loop. Its resumed steps add nothing to the claim, so they cannot inflate it.

## How it is checked

`tests/train/test_claims.py` ends `train` at random by SIGTERM, a kill between steps or in the upload, a late push or the deadline, and closes rounds in between.
Each receipt's examples must equal the records whose embedding its round changed. All three seeds failed under the old rule.
Its kills are exceptions within one process, raised once the work is saved, and not signals.

## A refusal that looked like a regression

The case of a wrong clock sometimes stopped in its set-up, where a claim of 10,000 was refused as dominant. Its `train` is alone in round 1, which lasts 25 s. If it is ready only seconds before the deadline,
it takes one step and rightly claims 8, and 10,000 is over 100 times that. 0.7.0's `train` did the same in one of our runs, with right clocks, and 0.7.0's nodes refuse the same pair of claims.
With a quicker start the case passes.
