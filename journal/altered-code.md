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

The limits are 2% and 10%, at the median position. No pretrained model was measured, since the download failed here, and no real kernel.

[A sweep](code/probe_architectures.py) built 478 tiny classes, each in both dtypes. None was objected to as loaded. A hook that adds noise to each layer was caught in 297, and in bfloat16 in 296.
The others were not traced; about as many could not run a pass in the earlier sweep either. A harmless hook was objected to only in ViT-MAE, which masks at random even in inference, since that hook drew random numbers too.

## What went wrong

- The probe's own pass called a layer that training bypasses, and so hid that fault. Only a call with gradients counts now.
- transformers keeps each attention's rotary function on the module, so the class that was read again still called the patched one.
- With `kernels` installed, `train()` removed a patched `forward` from a norm, so our first wrong cases were right runs.

A model-run test then broke it in four ways:

- A pass that raised counted as no change, so a patch that needs the mask passed, and so did any patch beside a hook that logs gradients. The input now has a mask, a hook's error is passed over, and a patch that fails ends the proof.
- Noise that asks the `PeftModel` whether it trains lost its proof. The modules around the model now evaluate too.
- A hook that gathers outputs for a loss kept the probe's. The lists, sets and dicts near a hook are now put back. Its other effects are not.
- Lookahead was stopped if it wrote its slow weights just after a resume. There a copy is stale only if it moved by under a tenth of its lag.

## What stays unseen

Whether two programs agree on all inputs cannot be decided, and a test that is expected to fail shows a hook that waits for a batch of two. Also unseen: a hook that is there only
during the pass, a patch of torch or of a table of functions, a class or [a hook](bugs/hooks-in-the-probe.md) that does not take the input, and a sharded model. There one process's extra pass would wait for the others for ever,
and a hook is often in the first process alone. These keep their proof, as before.
