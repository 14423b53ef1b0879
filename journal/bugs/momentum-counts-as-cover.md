# An optimizer's momentum hid that one site alone had trained an expert

**Found by:** a model-run review of [the fix for weight decay](decay-counts-as-cover.md).

**How it showed:** Three `Learner`s kept their optimizers. In round 2 only one had a gradient for an expert, and the round passed `min_sites` of 3.
Adam with an L2 penalty did the same. It moves an expert even when it is new, and others can work that movement out from the start.

**Cause:** The cluster sees factors and no gradients, and a step on other records could give the same factors. But a `Learner` does see them.

**Fix:** Until a matrix's first gradient in a round, each step on it is undone. The upload then has it unchanged, and the cluster's rule applies as it is.

| Option | Outcome |
|---|---|
| Name the matrices without a gradient in the upload | Not built. It changes a format, and the mean would keep a movement that no record of the round asked for. |
| Zero their momentum at the round's first step | Not built. It misses the L2 penalty, and moments in eight bits. |
| Put them back at the push | Not built. Each save and each switch of version would have to do the same. |
| **Put them back after each step** | Chosen. The step's gradient has been averaged over the processes, and has Opacus's noise in it. |

An optimizer from outside torch, transformers and bitsandbytes is left alone, since it may add noise for privacy within its step. So is DeepSpeed's, which steps copies.
A script under `exactmerge run` is only watched, and never changed. For these the bug stays open: `test_momentum_alone_is_no_cover_for_the_one_site_that_trains_a_matrix`.

**Test:** `tests/train/test_unreached.py`.

**Cost:** Each round's first step reads all gradients once. While a layer has an expert without one, each step also copies that layer's factors. Such an expert no longer decays. This was not timed.

## Under `exactmerge run`

The verifier sees the gradients too, so its proof now has a mask of the matrices that had none, and the cover carries it.
The first design left those matrices out of the upload's changes. But then a site that alone moves a matrix by momentum raises no obstacle, and the version shows that site's earlier gradients.
So such a move still needs cover, and gives none to a site that trained the matrix. Dropping the move at the push was not built, since the version would no longer be the mean of the saved adapters.
Under FSDP each process notes its own shards, and the proof has the matrices that all of them name (`tests/verify/test_sharded_gradients.py`).
The bug stays open without a proof, since saved files show no gradients, for DeepSpeed and other optimizers that may add noise, since the note would show what the noise hides, and for Nesterov's `foreach` step with a closure, which writes its momentum into the gradients.
DeepSpeed and most other optimizers were [mended later](momentum-under-other-optimizers.md).
