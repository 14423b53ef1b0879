# Modules trained whole

## The problem

A classifier needs its head trained. 0.3.0 refused `modules_to_save` after training, and a site that left it out trained
against a random frozen head of its own. Heads and biases need the same weights, exactness, audit, backup and routes as factors.

## Options

| Option | Outcome |
|---|---|
| A dense record, a dense sum and a piece of its own in each version | Not built. It would repeat the upload check, the sum, the probes, the download, the audit and the backup. |
| Factors in the tensor's own shape, with an identity on one side | DistilBERT's `pre_classifier` would need rank 768. A batch holds 256. |
| The tensor as one column, at rank 1 | Works, but a sum keeps about 1.5 KiB for each row. |
| The tensor cut into rows of up to 128 entries, times an identity | Chosen. |

Summing 20 sites' changes to a 768 x 768 tensor, in CPU time on a busy machine:

| Row length | For each site | Memory | Error |
|---|---|---|---|
| 1 | 132 ms | 654 MiB | 4.2e-8 |
| 32 | 3.0 ms | 27 MiB | 1.7e-8 |
| 128 | 4.0 ms | 10 MiB | 9.4e-9 |

The sum, the version format, the audit's arithmetic and the backup needed no change. What did: the rank limit of a record,
the measure for `max_update` (a bias begins at zero), and the check of an upload's start. That last was not foreseen. From
round 2 it took the identity for components of the head, and refused a three-entry bias.

## Details

- **The change is sent, not the value.** A site's start is rounded, and averaging values would put that rounding into the
  merged weights each round. If the site holds another dtype, the start is cast to it first.
- **A second block holds what float32 cannot.** With steps of 1e-3 on weights of 0.02, 2.7% of the differences need more
  digits. Dropping them costs 9e-9, and the ordinary float32 sum loses them anyway. They matter only where sites' changes
  cancel and the sum is redone in float64, which promise 4 also covers.
- **`--task` changes the checkpoint itself**, so every route sees an ordinary classifier. Layers that the new head shares
  with the old one are kept, as `from_pretrained` keeps them. The first version found the body by `base_model_prefix`, which
  Whisper's classifier does not have as a child; it now takes the children that are models themselves.

## Results

`python -m examples.classifiers --task TASK --way WAY`: DistilBERT, eight sites of ranks 4 to 64, three rounds of four steps on
the example's made-up notes, whose labels come from the rules that wrote them. One seed. The error is the worst over tensors
and rounds, against the sites' own float64 mean. In every round, every site saw exactly the export's accuracy on 128 held-out notes.

| Task | Way | Error | Error of the head | Accuracy, version 0 to 3 |
|---|---|---|---|---|
| Classifier | Plain PEFT | 1.4e-7 | 6.8e-8 | 12.5% to 96.1% |
| Classifier | `Learner` | 1.4e-7 | 6.8e-8 | 12.5% to 98.4% |
| Tagger | Plain PEFT | 1.4e-7 | 4.4e-8 | 16.3% to 99.2% |
| Tagger | `Learner` | 1.4e-7 | 4.4e-8 | 16.3% to 99.1% |
