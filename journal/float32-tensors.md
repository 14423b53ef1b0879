# Tensors that no cast may round

## The problem

GLM-4.5 is stored in bfloat16, but for its routers' biases in float32. In a small model of that class, with 64 experts and biases between
6.8 and 7.05, `export --dtype bfloat16` sent 78% of the tokens to other experts than the default export did. A unit of bfloat16 there is 0.03.
transformers loads the same checkpoint in bfloat16 and reroutes none.

The same rounding was in every place that casts: the export, its `--lora` form for modules trained whole, `site_dtype` in a pull and in `pull.tar`,
and a Learner whose model was cast in its `load` or by `bf16_full_eval`. `train` was right, since it loads with `dtype=` and never casts.

## What transformers keeps

| Rule, in release 5.27 | Holds in | Example |
|---|---|---|
| `_keep_in_fp32_modules_strict` | float16 and bfloat16 | GLM's and DeepSeek's routers |
| `_keep_in_fp32_modules` | float16 | T5's `wo`, which is a matrix that sites train |
| The class builds the tensor in float32, whatever its dtype | both | LFM2's `expert_bias` |

## Options

| Option | Outcome |
|---|---|
| Spare all small or one-dimensional tensors | Not built. It takes a threshold, and misses routers' weights and T5's `wo`. |
| Spare what a 16-bit checkpoint stores in float32 | It misses every float32 checkpoint, so it is not enough alone. |
| Read the two lists | Of the 40 classes below that keep something, 4 have no list at all. |
| **Build the class in bfloat16 without weights, apply its lists, and record the answer in the layout** | Shipped, as `Tensor.not_in`. Nodes and sites follow it without torch. |

The answer was compared with a real `from_pretrained` in both dtypes, for the 351 classes of six Auto tasks that could be shrunk and saved. No tensor differed.

The second option is kept beside it, since transformers cannot speak for a model with code of its own, or for a draft head that only a server loads.

A spared tensor stays in the checkpoint's dtype. Widening one that is stored in 16 bits would add bytes and no information.

## Models of earlier releases

Their layouts have no marks, and cannot get any: every manifest names the layout by its hash. Made from a float32 checkpoint, such a model was still rounded.

| Option | Outcome |
|---|---|
| Ask transformers at each export and pull | Not built. A node that writes `pull.tar` has no torch, and sites with different releases of it would write different bytes. |
| Cast only the trained matrices | Not built. Packed experts, which are most of such a model, would stay in float32, and T5's `wo` would still be rounded. |
| **Ask transformers once, and ship its answers by class** | Shipped, as `checkpoints/float32.json`: 60 rows, 18 kB. [A script](code/float32_table.py) makes it. |

The table serves only layouts without marks, so it need not follow transformers. Three names are spared in every class, since the first two releases
recorded no class, and a class such as LLaVA's can hold any text model. Such a model's other kept tensors are missed.

It was tried on GLM-4.5, T5 and Llama 4 models, shrunk, that 0.6.0 itself had created and trained. The site's folder went from 0 to 4 tensors in float32 at the next pull of the GLM models.
Adapters trained before the upgrade were accepted, and every audit passed.

One case is left, with a strict xfail. If the kept tensor is itself trained and the model has a 16-bit `site_dtype`, its grids were made for that dtype, so a pull still rounds it.

## In a Learner

It asks the installed transformers, and not the layout. A tensor that is spared only for how it is stored can be an ordinary linear layer,
and to put that back to float32 in a 16-bit model would break the forward pass. It also keeps whatever a 16-bit model held in float32 as it was loaded.
These tensors are put back before an evaluation too, or the reported loss would be that of other experts.

One more fault showed on the way. With a router among the extras, the cast replaced its bias, which is a buffer, and an honest push was refused.

## Why the case that is left stays

Writing the pulled matrix as float32 would pass its test and mend nothing, since transformers widens it anyway and the values would still be the grid's. Finer values need other grids, in every
version that sites hold, and the layout that names their dtype cannot change. The way out is a new model from a float32 export, which takes the sites over. We reasoned about this, and built nothing.
