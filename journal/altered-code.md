Superseded by [naming a script's own code](naming-own-code.md).

# Patches and hooks are judged by the answers

## The problem

A script can patch `forward`, add a hook, set a module's attribute or swap its class. The adapter is then trained for a model that nobody will serve, and it was verified.
Right runs do all of this too: accelerate, TRL and fused kernels patch, and NEFTune and loggers hook.

## Options

| Option | Outcome |
|---|---|
| End the proof at any foreign code | Not built. It refuses every logger and kernel. |
| Compare with a second, freshly loaded model | Not built. It doubles the memory, and shares every patch of a class. |
| Run each altered module again, inside the real pass | Not built. It would serve any input and sharded models, but a second call appends to the KV cache, and upsets checkpointing and ZeRO's trace. |
| **Find the alterations, and run the model on one input with and without them** | Shipped. |

A model without alterations is never run. Code is foreign by the globals of its function, since a wrapper copies the name. A patched class or function of transformers is
recovered by reading its file again under another name. The modules are lent copies of their attributes for the passes, so a stretched RoPE or a switched attention is put back.
A table that its module rewrites is set to what loading computes, so it may grow but not change.

## The limits

For a random Llama of 32 layers and width 512, with its norms and activations computed in more bits, as fused kernels do:

| Weights' spread | float32 | bfloat16 |
|---|---|---|
| 0.02 | 8e-7 | 1.7% |
| 0.06 | 4e-6 | 4.6% |

That gave limits of 2% in float32 and 10% in 16 bits, at the median position. [A script](code/probe_limits.py) then measured 13 pretrained models of up to 135M weights:
GPT-2, DistilGPT2, SmolLM2, T5, Flan-T5, BERT, RoBERTa, DistilBERT, MiniLM, DINOv2, ViT, wav2vec 2.0 and Whisper.

| Change | float32 | float16 | bfloat16 |
|---|---|---|---|
| Right: wider norms, split sums or another attention, at most | 0.00% | 0.37% | 3.9% |
| Right: products under bfloat16's autocast, at most | 3.4% | 3.1% | 0 |
| Wrong: one steering vector, at least | 4.2% | 4.2% | 4.2% |
| Wrong: each norm a tenth larger, at least | 7.3% | 7.3% | 8.2% |
| Wrong: another activation, at least | 2.6% | 2.6% | 2.3% |

So [both limits misjudged some](bugs/probe-limits-misjudge-real-models.md), and no one number serves in bfloat16: right patches move Whisper as far as wrong ones move T5.
Now 2% always passes. If the pass computed in bfloat16 or fewer bits, more passes up to 10%, but only twice what a jitter of each layer's output by bfloat16's epsilon does to this model.
That jitter moved each model further than any right change: Whisper by 4.2% against 3.9%, and the others twice as far or more. T5 with another activation, at 2.3% against a limit of 2.6%, still passes in bfloat16. No large model and no real kernel was measured.

[A sweep](code/probe_architectures.py) built 478 tiny classes, each in both dtypes. None was objected to as loaded. A hook that adds noise to each layer was caught in 297, and in bfloat16 in 296.
The others were not traced; about as many could not run a pass in the earlier sweep either. A harmless hook was objected to only in ViT-MAE, which masks at random even in inference, since that hook drew random numbers too.
After the changes below, the first 414 were run again. The noise was caught in 257, and in bfloat16 in 256, and no harmless hook was objected to.

## What went wrong

- The probe's own pass called a layer that training bypasses, and so hid that fault. Only a call with gradients counts now.
- transformers keeps each attention's rotary function on the module, so the class that was read again still called the patched one.
- With `kernels` installed, `train()` removed a patched `forward` from a norm, so our first wrong cases were right runs.

A model-run test then broke it in four ways:

- A pass that raised counted as no change, so a patch that needs the mask passed, and so did any patch beside a hook that logs gradients. The input now has a mask, a hook's error is passed over, and a patch that fails ends the proof.
- Noise that asks the `PeftModel` whether it trains lost its proof. The modules around the model now evaluate too.
- A hook that gathers outputs for a loss kept the probe's. The lists, sets and dicts near a hook are now put back. Its other effects are not.
- Lookahead was stopped if it wrote its slow weights just after a resume. There a copy is stale only if it moved by under a tenth of its lag.

## Leaving no trace

Putting back the lists, sets and dicts within three steps of a hook was [not enough](bugs/probe-overwrites-what-a-hook-keeps.md).

| Option | Outcome |
|---|---|
| Probe in a forked process | Not built. CUDA does not survive a fork. |
| Call a deep copy of each hook | Not built. A patch of a class shares its globals with the hooks, and cannot be copied with them. |
| Watch every hook in the real passes, and call only those that act | Kept for hooks that cannot be tried. For all hooks, it would leave each first step and each compiled model without proof. |
| Put back all that the code can reach | Not built. That is the whole Trainer with its data, and it would undo other threads' writes. |
| **Put back what the code names** | Shipped, as `verify/trainer/traces.py`. |

The walk follows the names in the bytecode of the script's functions, through globals, closures, attributes, slots and classes. Tensors need no walk: a dispatch mode sees each write to one that the pass did not make.
That mode also refuses collectives, so a hook that reduces over processes cannot hang the probe.

## Sharded models

One process's pass would wait for the others for ever, and a hook is often in one process alone. So the sharder's hooks are taken off for the pass, and each weight is read from the pull as its layer asks for it.
Random weights would have spared that read, but the limits are for real ones. Only factors and packed experts are drawn. It ran under FSDP1, FSDP2, and DeepSpeed 0.20.4's ZeRO-3, on the CPU.
The first try broke ZeRO-3, whose hook hides behind `torch.compiler.disable`. The same tests showed that under DDP [only the saving process was heard](bugs/other-process-is-not-heard.md).

## The libraries' own code

A function of transformers can be a patch too. So each of the model's files is read again at the first step, which took at most 0.07 s, and each function, class and method is compared by where it is written.
In 575 files of transformers and PEFT, none differed from itself. A snapshot at import was not built, since a script may patch before the verifier is loaded.
A module's own `forward`, or its class, counts if it is another model's or one of torch's layers. An attention counts if its name is not the function's, or has no mask.

The first form took any `forward` of torch's for a patch, and so removed that of an FSDP1 wrapper. Only a module of the published class is judged that way now, and a part that was taken out is not rebuilt.

## Single positions

The median hid a change to half of the positions. But the worst position is erratic in pretrained models. These are for SmolLM2-135M in bfloat16:

| Change | Median | Worst |
|---|---|---|
| Right: split sums | 2.5% | 24% |
| Right: another attention | 2.0% | 12% |
| One draw of the jitter | 5.4% | 27% |
| Wrong: the last token is steered | 0 | 7.8% |

| Option | Outcome |
|---|---|
| A fixed limit at the worst position | No number parts the right changes from the wrong one. |
| Four times the jitter's worst position | Built first. It allows over 100% here. |
| **At each position, four times the worst of eight draws** | Shipped. The draws stop once all is explained. |
| **2% for hooks that leave half of the positions exactly as they are** | Shipped. Another rounding would move them all. Both passes must repeat exactly, since a GPU's kernel may not. |

A rounding can send a token to another expert, so the published pass repeats the other's `topk`, `argmax` and `max`. If a kernel makes those choices unseen, only the median and the rule for hooks apply.

On SmolLM2, DistilGPT2, Flan-T5, DINOv2 and a BERT for tagging, none of 140 runs with right changes was refused. They had three dtypes, and 20 inputs for split sums in bfloat16.
Steering the last token was caught in 11 of 15. It moves Flan-T5 by under 1%, and passed in BERT in bfloat16. Two tests that are expected to fail show these kinds of miss.

## Trying again

| Option | Outcome |
|---|---|
| At each step | Not built. It adds four passes to each step, and a sharded model reads the pull for each. |
| When a hook's state has changed | Not built. A logger's changes at each step. |
| All of a script's code, at steps 2, 4, 8 and so on, and at each save | Built, and [undone](bugs/later-try-refuses-right-runs.md). It refused packed batches and a rising dropout, and a logger on each layer stalled the run. |
| Object only if several tries in a row differ | Not built. Several batches in a row can begin with a short record, and nothing follows the last save. |
| Give the script's trainable tensors random values at the first step | Not built. It needs no later try, but refuses a tensor that is trainable and never trained. |
| **At those times, but only what is learned or set** | Shipped. A run of 1,000 steps is tried at most 10 times, and once for each save. Code that can reach [a held lock](bugs/save-under-a-lock-hangs.md) is not called. |
| The same, but never at a save | Built, and [undone](bugs/trained-hook-passes-after-the-last-try.md). It verified a run that was 6% off. |

A model is tried again if its code can get at a trainable tensor outside it, or if [an edited setting has another value](bugs/ramped-setting-is-verified.md).
Other answers count there only if they depend on those: one more pass has the tensors times -2 and the published settings, and all other state as it is. So packed batches keep their proof beside a head for another loss.

The cost is that a hook which the loop turns up by a schedule is missed again. The schedule's number and the end of a packed record are both a variable that the loop sets, and both change the answers to the probe's input.

A save is not tried in a sharded model, by another thread, with the adapter off or merged, or after a move or cast. In a later try only other answers count, so a logger that fails there keeps the proof.

## Other parts

A part that the model's input does not reach is run alone, if it is altered. A tower gets an image, and any other layer gets random states. If it takes neither, its own parts are tried.
Keeping the script's real inputs was not built. It would hold a batch of records, and could judge nothing at the first step.

The sweep was then run on 645 classes, of which 498 could be built. None was objected to as loaded, or with a harmless hook. Noise was caught in 491, and noise in the image tower in all 103 that have one.
A change to each layer's last position was caught in 446. Most of the others are image or audio models, and they were not traced. Split sums were refused once, in a random RF-DETR in bfloat16, and by the earlier probe too. Its median position moves by 77%, probably because it orders its queries by `topk`.
We first blamed the rule for hooks, and had that repeat the choices too, which did not help there.
Trainer, TRL, Opacus, NEFTune, dropout, checkpointing and `torch.compile` kept the proof over nine steps beside a logger and a noise hook. So did FSDP1, FSDP2 and ZeRO-3 beside a harmless hook.

A tower that [returns cached features](bugs/cached-image-features-lose-the-proof.md) whatever its image, or that normalises its pixels, loses its proof. We keep that, as it cannot be told from a tower that is wrong.
[A part that pools](bugs/patched-pooler-is-verified.md) does not act on a model's first output, and so counts as not reached. [The pooled answers](bugs/tower-that-pools-otherwise-is-verified.md) are compared in passes of their own.

## What stays unseen

Whether two programs agree on all inputs and at all times cannot be decided by running them. Tests that are expected to fail show a hook that waits for a batch of two, one that the loop turns up, and one that acts only between two tries.
Another shows a patch of torch. Both passes run on the same torch, and its compiled functions have no file to read again.
Also unseen: a hook that is there only during the pass, a patch of a method that only an image calls, such as `get_image_features`, a patch of a table of functions other than the attentions and activations, and a part that takes none of the probe's inputs. These keep their proof.
