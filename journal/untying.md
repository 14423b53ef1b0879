# A tied embedding and head, trained whole

## The problem

The usual MedGemma recipe has `modules_to_save=["lm_head", "embed_tokens"]`. A push said to create the model with `--extras`, and creating it said that a tied module cannot be an extra.

PEFT copies each module in `modules_to_save`, so the two are trained apart, and its merge sets `tie_word_embeddings` to false. The mean of the sites' models has two tensors where the checkpoint has one.

## Options

| Option | Outcome |
|---|---|
| Add both changes to the one tensor | Not built. The result is no site's model. |
| Require `ensure_weight_tying` | Not built. It halves the bytes, but refuses the recipe as it is written. |
| Untie the checkpoint as the model is created, as `--task` changes it | Chosen. Nothing else had to change: not the layout, pull, push, the verifier, the `Learner` or the exports. |

Either module as an extra unties the pair, since PEFT leaves the other frozen. transformers is asked about the new config and tensors, and the model is refused if a weight is then missing or still tied, as with T5 and BERT's masked head.
On the untied base, PEFT warns that `ensure_weight_tying` finds nothing to tie, and trains the two apart. A small Gemma 3 with two sites was off the mean of PEFT's merges by 6.1e-8 of the update.

## The real size

These figures are from the memory plan, for two bfloat16 tensors of 262,208 x 2,560. No round of this size was run.

| `max_rank` | Finishing a tile | Finishing the head | Least memory of a node |
|---|---|---|---|
| 64 | 0.7 GB | 43.6 GB | 70.8 GB |
| 16 | 0.4 GB | 23.5 GB | 47.6 GB |
| 8 | 0.4 GB | 20.1 GB | 43.8 GB |

The tensor is already cut into tiles. What is not cut is its head, whose factor has 5.2 million rows, and its record in an upload. Several matrices for one tensor would cut both.
A site's change is 5.4 GB in float32, and twice that before coding if it needs the second block of [whole modules](whole-modules.md).

## Options of PEFT that act only in training

Of the fields of `LoraConfig` in PEFT 0.22, two were refused though PEFT merges them as a plain `B @ A`. VeLoRA compresses the inputs that the backward pass keeps. MonteCLoRA adds noise to A in training mode only.
Allowing the options is not enough, since each keeps state of its own beside the factors. A push passes over that state, as PEFT's merge does.
