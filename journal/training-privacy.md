# Differential privacy at a site

**Problem.** `--epsilon` must be true of everything that leaves the site, over restarts, for any model that `train` takes.
Opacus's `make_private` gives the textbook loop. Read against that demand, it leaves five gaps.

| Gap | What was done | Cost |
| --- | --- | --- |
| Its noise comes from torch's generator, which keeps 32 bits of a seed on a CPU. The servers see the upload and its start, so a search over seeds is open to them. | Noise and draws come from OpenSSL, through the inverse normal in float64. | 8 random bytes for each value and step |
| It clips each row of a batch, and a long record is many rows. | Each record has a pass of its own, and its whole gradient goes to Opacus's optimizer as one sample. | No batching across records |
| Its hooks know only some layers, and rows of a batch can meet, as in routing to experts. | The same. It also leaves bitsandbytes and recomputed activations working. | |
| The number of records is taken as public. Here it is the upload's weight, and sets the rate and the steps. | It gets Gaussian noise once, which is composed with the steps. The noisy count is used everywhere. | A site of a dozen records was seen to claim 1 |
| Its accountant lives in memory. | A file, synced before each push. | |

The loss is not sent at all. A noised loss would spend budget on a curve that the other sites give for nothing.

## Deadlines

At first a round that the deadline cut short was pushed and charged in full, and the docs called that a leak of timing. It was more: noise
dominates an update, so its norm gives the number of steps, to anyone who has the model. One long record showed that way.

| Option | Verdict |
| --- | --- |
| Pad each round to a fixed time | Needs a bound on the longest record, which is itself private |
| Stop at the usual reserve and skip the push | A round that needs this site would wait for ever, and the site for it |
| Take all steps, and drop the work only once the round has gone on without it | Chosen. An overdue round still gets its upload. Dropped work released nothing, so it is not charged. |

Steps are planned from the rounds' length and a timed step on made-up records. Timing real steps, or using the time that is left, would
fit better, and would bring the leak back: both depend on the records. The 60% is a guess at room for the download and the Poisson
draw, not a measured optimum. Fewer steps than the plan's are a prefix of it, so each round may take fewer at any time. The noise
follows the deadline only in a first plan.

## The bound of the clip

With an output head as an extra in bfloat16, one record moved the clipped sum by up to 1.5, as the sum rounded. Extras are now float32.
Checking that showed a second gap: on a CPU, torch's float32 norm of random values is too small by 0.001% at 1e6 entries, 0.04% at 1e7 and 1.4%
at 1.3e8, a 7B model's head. So Opacus is given each gradient in float64.

## The plan

The plan ignores the admin's `steps` and `batch_size`. The accountant is valid for a plan that is fixed in advance, and an
admin who changed it after seeing uploads would make it adaptive.

Opacus's PRV accountant took 159 s and 4 GB to plan for 200,000 records, and 11 s before each push: its grid shrinks with the root of the
steps. `dp-accounting`'s PLD accountant gives an upper bound on any grid. At 1,250,000 steps with a noise of 0.55:

| Grid | 1e-3 | 3e-4 | 1e-4 | 3e-5 |
| --- | --- | --- | --- | --- |
| Epsilon | 1.657 | 1.542 | 1.517 | 1.511 |
| Seconds | 0.16 | 0.48 | 1.5 | 6.1 |

The grid is a 30,000th of the budget. For 200,000 records in batches of 8, 50 rounds and (3, 1e-6), planning now takes 25 s of one
core and 0.4 GB beyond the imports, and the sum before a push 1.2 s.

## The rest

With several processes, each draws from its own part of the records and adds noise of 1/sqrt(n) the size, before the sum.

A file alone proved too easy to lose. In a trial as a careless user, a mistyped `--budget` began a new budget without a word, and
leaving the options out trained without noise, since the only sign of privacy was the file. An old copy from a backup would give
rounds back. A note in the site's folder would be lost along with the folder, so each push carries the number of rounds paid for, and
the cluster hands it back. A lying cluster can only make `train` refuse, or fail to. That left a round that was paid for and
never accepted in the file alone, and every round if the cluster lies.

| Option | Verdict |
| --- | --- |
| Know a copy by its inode or change time, and refuse it | Moving a site to another machine is plain use. Not built. |
| Charge a copy for every round that has passed since | A site that was merely away loses its budget, and the cluster gives the round's number too. Not built. |
| Count again outside the site's folder | Chosen. It needs no cluster, and covers a budget that models share. It is lost with the machine. |
| Tell the cluster before the upload | Chosen. It outlasts the machine, and takes each count once, so two live copies cannot both spend it. |
| Keep that in the site's enrolment, which backups hold | A close is guarded against any write there, and 2,000 sites charge just before the deadline. It went beside the refusals. |

The file is written first. The other order would leave a count ahead of the newest file after a crash, and lock the site out.

One case stays open, and no design closes it. If all the site's disks are put back to an earlier state and the cluster answers as it did
then, the site's inputs are those of the earlier run, in which it was right to go on. Only a party that is neither put back nor lying
could tell the two apart. A test that is expected to fail shows it.

**Check.** The tests compare the epsilon with Opacus's accountant, after a kill and a restart, to within 1%. That checks the accounting. Another test measures the
clipped step of a record of many pieces, and the noise's deviation.

**A surprise.** Opacus's wheel installs a top-level package named `examples`, which hid this project's own until that had an
`__init__.py`.
