# Many sites from one model

**Problem.** Nobody could try a recipe before enrolling sites. A `train` process for SmolLM2-135M takes 1.6 GB, so a hundred would take 160 GB.
A script that shared one model, with a `Site` and a pull for each, spent 48 of a round's 63 s outside training, for 100 sites of a tiny model.

## What is real

| Design | Verdict |
| --- | --- |
| Average in memory, with no node | Not built. It would be a second merge to keep equal to the first, with no head, grid or `max_update`. |
| A `Learner` for each site, around one model | Not built. Each would keep a copy of the base on disk, and hash the model at each load and push. |
| **One `Learner` pulls for all, and each site pushes with its own token** | Chosen. |

Sites of one rank have the same start, so a round takes them by rank, beginning with the rank that is loaded. Between two of them the adapter is copied back.
The verifier compares it with the start at the first step, and the node takes only verified uploads. The base is hashed at each load and once before the close.
Up to three pushes run beside the next site's steps. A test runs real `train` commands on the same split, and gets the same model.

The baselines use the same model after a rollback to version 0. They come last, so that a recipe which diverges shows that at once.
The turns are drawn here and not by `--sample`, so that the seed fixes them and the number of steps is known beforehand.

A simulation is likely to be killed for memory, and `up` starts nodes that outlive it. So a process of its own keeps the node, and removes it when its pipe closes.

## Equal steps

Pooled training could get the steps of one site, which is equal time, or those of all, which is equal work. We chose work: by default that is the same number of passes over each record.
The gap to the federation then grows with the number of sites, since a mean of 100 short runs moves about as far as one of them. That is FedAvg's real cost, and it should show.

## Records without a label

A Dirichlet draw of the sizes alone would leave all sites with the same kind of text, which hides what the user wants to see. So k-means on the words makes ten topics.
A small alpha leaves sites empty, and drawing again may never end, so the largest site gives them two records each.

## Where the time went

We guessed that the pushes would cost most. A profile of one round of 30 sites on SmolLM2-135M, each with one step, on a loaded machine, had 2 s in pushes, 2 s in the merge,
24 s in switching, 88 s in training and 151 s in scoring. Each site's one or two held-out records were a batch of their own, after a pass over all of them.
Now one pass, sorted by length, gives the loss of every piece. Of the switching, 10 s declared each start to the verifier, which then examined it again at the first step. Only that examination is left.

Afterwards, without the profiler, in seconds at a load of about 80 on 32 cores, with ranks of 4, 16 and 64:

| 100 sites | Starting | Training | Switching | Waiting for pushes | Merging | Scoring |
| --- | --- | --- | --- | --- | --- | --- |
| The tiny model, three rounds of three steps, one thread | 5 | 60 | 4 | 1 | 2 | 2 |
| SmolLM2-135M, one round of about one step, two threads | 8 | 189 | 11 | 4 | 4 | 38 |

The second row scores two versions. Training includes the verifier's examination of each site's start.
