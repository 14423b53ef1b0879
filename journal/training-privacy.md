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

A round that the deadline cuts short is charged in full, so the budget does not depend on how long steps took. The moment of the
push and the scaled weight still do, and the security page says so. Padding every round to a fixed time would need a bound on the
longest record, which is itself private.

The plan ignores the admin's `steps` and `batch_size`. The PRV accountant is valid for a plan that is fixed in advance, and an
admin who changed it after seeing uploads would make it adaptive.

With several processes, each draws from its own part of the records and adds noise of 1/sqrt(n) the size, before the sum.

A file alone proved too easy to lose. In a trial as a careless user, a mistyped `--budget` began a new budget without a word, and
leaving the options out trained without noise, since the only sign of privacy was the file. An old copy from a backup would give
rounds back. A note in the site's folder would be lost along with the folder, so each push carries the number of rounds paid for, and
the cluster hands it back. A lying cluster can only make `train` refuse, or fail to. A round that was paid for and never accepted
is still known to the file alone.

**Check.** The tests compare the epsilon with Google's `dp-accounting`, after a kill and a restart, to within 1%. Opacus's is the
larger, since it adds its own error bound: 7.995 against 7.955 in one run. That checks the accounting. Another test measures the
clipped step of a record of many pieces, and the noise's deviation.

**A surprise.** Opacus's wheel installs a top-level package named `examples`, which hid this project's own until that had an
`__init__.py`.
