# Everything is matched, or there is no proof

## The problem

The verifier of 0.7.0 compared the parameters for which the layout names one stored tensor, with the files in `work/base`, and passed all else.
Testers got six kinds of wrong run verified and merged: other experts, another buffer, drifting batch norm, a random head, an edited config file, and edited
weight files. Their logits were 39% to 147% off. Each was the same mistake: what the verifier could not match counted as right.

## What a tensor should hold

| Option | Outcome |
|---|---|
| Load the pull a second time, as a `Learner` does | Not built. Fused experts are new memory, so each process would hold most of the model twice. |
| Record in the layout how each tensor is rearranged | Not built. Layouts that exist cannot change, and it would repeat transformers' conversions. |
| Note each tensor as `from_pretrained` returns | Not built. It misses a model that was loaded before the verifier came on, and one that is refilled in place. |
| **Build the loaded class without weights, and run its own conversions for one parameter at a time** | Shipped, as `verify/trainer/twin.py`. |

One rule serves all that the checkpoint lacks: the twin initialises those tensors under a fresh seed. RoPE's frequencies and Marian's sinusoids come out the same.
A new head does not. So no list of harmless names is needed.

A buffer that no checkpoint holds, and that its module rewrites in a pass, is working memory, and is passed over. Dynamic RoPE is one; its original frequencies are still compared.
A model with code of its own has no twin. Its stored tensors are compared, any other parameter ends the proof, and a buffer that its code makes is trusted as that code is.

## What the files should hold

The pull hashes every tensor and file after it has written them. To hash each tile as it is written would spare that read, but a transposed tensor and an expert's slice are not written in the order in which they are read.
File times were ruled out: an archive and a copied workspace have other times, and a write through a map may leave them alone.

## What may change between steps

We first meant to hash the base as each proof is made. That cannot tell an edit between two steps from a harmless `merge_adapter` after the last, and misses an edit that was undone.
So each step now sums the whole base where it lies, as 64-bit words by row, with an odd weight for each row. That is less code than the samples that took turns.

## What no check can see

A patched `forward` is any program at all, so it can only be [tried on an input](altered-code.md). An earlier base that a cast has made equal to the same cast of the pulled one is, in memory, the pulled one:
the run is bit for bit the right run.

## Both ways, across the architectures

[A script](code/verify_architectures.py) makes a tiny model of one class for each model type. Of 645, 494 could be shrunk and created, and 295 of those also ran a pass in training mode.
Each took two steps, loaded in float32 and in bfloat16. Then one entry of each kind of tensor was changed in turn.

- One right run was stopped. I-BERT gathers ranges in training even when it uses none, so such a module's buffers are now passed over.
- Every change was noticed, but in sinusoid tables that their modules rewrite. Six classes ran out of time.
- In four audio models the twin failed once a buffer was changed, since one buffer is computed from another. All are now computed together.

After the twin was changed to take the published config, 298 of the classes were run again. No right run lost its proof.

## What it costs

From `python -m benchmarks.verifier --tokens 8 --layers 1 --steps 3`, a base of 0.83 GB on two cores of a busy machine, one run each:

| | First step | Each later optimizer step |
|---|---|---|
| No verifier | 0.01 s | 3 ms |
| 0.7.0 | 0.57 s | 12 ms |
| Now | 0.82 s | 32 ms |

The pull's hashing was not timed, and nothing was run on a GPU.

## Right runs that still lose

A site's own model on the pulled base, and a baseline under `exactmerge run`, are in memory the same as a mistake, and need `EXACTMERGE_VERIFY=0`.
