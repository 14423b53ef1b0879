# Classifiers without code at the site

## The problem

`model create --task text-classification` worked, but each site then needed a script of its own. Given `{"text", "label"}`, `train` first advised `--ignore 'label'`, then pulled the model, and then said that it needed a Learner. `simulate` refused too.

## The choices

| Question | Chosen | The alternative, which was not built |
|---|---|---|
| A second loop? | No. A labelled record is a piece that predicts one thing, so batches, deadlines, carried work and private steps are the same code. The loss and the loader ask the model's config what it is. | A loop of its own would repeat all of those. |
| How does `simulate` know? | By `--task`, as `model create` does. | It could guess from a field `label`. But `--split dirichlet` already uses that field to share out a language model's texts. |
| A text longer than the model takes | It is truncated, and the count is told. | Windows would lose no token, but each would get a label that may rest on another window, and a served model sees only the first. |
| A number as a label | It is a name, unless the classes have none. | As a position, `1` would silently mean the second of the classes `2,1`. |
| Which F1? | Macro. | With one label a record, micro F1 is the accuracy. |

A label is part of a record's hash. Otherwise a corrected label would not count as a change, and unsent work on the wrong one would be pushed.
The price of one reader for both kinds of model is that a language model now refuses a label after the pull, and not before.

## What was measured

The tests compare the loss, accuracy and F1 with plain transformers on the exported model, one record at a time and without padding, for an encoder and a decoder.

The times are CPU seconds of one run on an overloaded machine, with one thread. The model is a random DistilBERT of 400,000 weights, so that the commands' own work shows. The notes are the examples' made-up ones, which name their class, so every run ended at an accuracy of 1.

| Command | 10,000 records | 100,000 records |
|---|---|---|
| `train`, one round of 100 steps | 14 s | 22 s |
| `evaluate --batch-size 64` | 17 s | 104 s |
| `simulate`, 4 sites and 200 steps | 32 s | 49 s |

`evaluate` passes over the records twice, once for the loss and once for the accuracy and F1, since metrics are independent functions. One pass could at most halve its time.
