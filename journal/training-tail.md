# How a site holds the tail in memory

**Problem.** A site of rank 4 must compute with all 64 components of the head and train only four. A pull folds the other
60 into the base, which rounds them and means loading the model again for every version.

**Options.**

| Option | Outcome |
| --- | --- |
| Pull folders and load them again | Built; it is the route for plain PEFT. |
| Patch the base in memory, and keep the tail as factors in a forward hook | Built; it is the `Learner`. |
| The tail as a second PEFT adapter | Not built. PEFT would save it beside the trained one, and `set_adapter` and `disable_adapter` would thaw or drop it. |

`python -m journal.code.training_reload` runs the first two on SmolLM2-135M at rank 4 in bfloat16, with one torch
thread, on a busy machine. Three rounds:

| | In memory | Pull and load |
| --- | --- | --- |
| To the next version, s | 1.8, 1.5, 1.6 | 2.4, 3.0, 2.6 |
| A step of 8 notes, s | 1.94, 1.98, 2.39 | 1.82, 1.90, 1.91 |

**What that showed.** Reloading is cheap at this size, since the files are in the page cache. Staying in memory saves about
a second a round, and the tail's two thin products cost 4% to 25% of each step. So after about ten steps the pull is the
faster way here. A GPU and a large model were not measured.

**Choice.** The `Learner` stays in memory all the same, for reasons other than speed: the tail is not rounded, the site
keeps no second copy of the base on disk, and the user's model object, with its device and hooks, lives on.

**Saving.** An adapter is wrong on any base but its own, which exists only in memory. So `save_pretrained` writes that base too.

| Option | Outcome |
| --- | --- |
| The adapter alone | It does not load. Kept for a Trainer's `checkpoint-N`, which are written unasked, but for [the last round's](bugs/trainer-checkpoint-does-not-load.md). |
| Name the workspace's base | Not built. It must be written all the same, and the next version would put another under that name. |
| A wider adapter on the original base | Not built. The residual has full rank, so it would be another model. |
| The whole base at each save, under one name | Built first. For DistilBERT it adds 256 MB to an adapter of 2.6 MB, each time. A copy of the folder loaded a later save's base without a word, and a save that was cut short left a base of zeros beside the old adapter. |
| The whole base once a version, under a name of that start, renamed into place after the adapter, and linked by later saves | Chosen. |

**Following the change.** The `Learner` first copied every changed matrix whole, after the download. It now takes each matrix
on the pull's threads as it arrives, and puts in only the entries that moved. Milliseconds of CPU for a bfloat16 matrix of
4096 x 4096, at a download of 110 MB at full size, on 4 cores of a busy machine:

| | Getting the values | Putting them in | The whole load, decoding included |
| --- | --- | --- | --- |
| Whole matrices | 21 to 30 | 13 to 41 | |
| Moved entries | 12 | 5 | 250 to 300 |
| The same, with torch held to one thread | 12 | 5 | 134 to 187 |

The last row was a surprise. Each small torch operation woke torch's own threads, which then spun on the cores that the decoder
needed. A site that holds a narrower dtype than the one served takes whole matrices, since the dither depends on the position. So
does a quantized one, which on a CPU costs 0.9 s a matrix.

`python -m journal.code.training_gpu FOLDER 2` runs real rounds on 14 such matrices. A rank-64 site wrote 26 MB in a pull and
21 MB in a push, which is 0.75 GB at full size. Its first patch also writes a byte for each weight, once.

**Quantized bases.** Of a random residual of 1e-5 on weights of 0.02, NF4 keeps 100% along its direction if it is made anew from
the unquantized sum, and 0.05% if the residual is added to the 4-bit weights. At 1e-4 it is 99% and 0.9%.

**Not measured.** No GPU could be had, in four more tries either, so `tests/train/test_device.py` has run only on a CPU. `journal/code/training_gpu.py` times a version's arrival there, and
`training_tail_gpu.py` times four ways to apply the tail. The tail has since been timed there, and [joined with the adapter](host-work.md#the-host-apart-from-the-arithmetic).

**Recomputing activations** is off by default. It costs a second forward pass, and helps only where a batch does not fit. We did not time it.

**A slip.** Fresh adapters first took their seed from torch's generator alone. A `Trainer` reseeds that every round, so
each round could have begun from the same `A` and explored the same few directions. The version is now part of the seed.
The published comparison ran before this change, and seeded torch differently for each site and round.
