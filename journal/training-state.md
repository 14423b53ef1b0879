# State and text that training lost in silence

**Problem.** An upload carries factors and nothing else. A classifier that was loaded with a new head trained to 100% against
it, every check passed, and the export was at chance. Batch norm's statistics moved at each site and stayed there. The message
for a trained head even said "leave the rest frozen", which leads straight to the first fault.

## Finding what is not the checkpoint

| Option | Outcome |
| --- | --- |
| Ask `from_pretrained` for its missing keys | It sees only the default loader. `load=` can resize, swap or add anything afterwards. |
| Match the model's tensors to the files by name | transformers renames, ties and fuses keys as it loads, so right models would be refused. |
| Load a twin of the same class from the same folder, and compare by name | Chosen. The twin's missing keys are the new heads, and its values show another base. It costs one more load, of mapped files, once. |

After that the state is watched, at each push and each load.

| Option | Outcome |
| --- | --- |
| Torch's version counters | `.data` edits pass them by, and PEFT's own merge is one. |
| Small tensors whole, and of large ones an entry of each row and each column | Chosen first, with a tolerance of two roundings for casts and merges. We guessed that any merge moves nearly every entry by more. In bfloat16 a small one does not, and four bugs came of it. |
| A hash while the dtype is the same, and the sample after a cast | Cheaper to note, but a cast would hide a change made beside it. |
| Hash every tensor, and each cast to a dtype no wider that it may yet undergo | Chosen. A tensor passes only if it is exactly what it was, or exactly a cast of that. |

Seconds of CPU for a gigabyte of 4096 x 4096 matrices, on an AMD EPYC at a load of 50, with BLAKE3:

| | To check, at each push and each load | To note, for each matrix that a version changes |
| --- | --- | --- |
| bfloat16 | 0.21 | 0.92 |
| float32 | 0.24 | 0.67 |

For 13.5 GB of bfloat16 that comes to 3 s of CPU before a push and 15 s in a load, on up to eight threads, where the sample took
milliseconds. The push's share is part of the time that a site keeps free before a deadline. On a GPU the bytes were copied to the host
first, until [each device summed its own](training-on.md#the-pause).

What had needed the tolerance is exact now: `unmerge_adapter` puts back the weights that `merge_adapter` kept aside.

Batch norm could have been refused. Holding its statistics is what fine-tuning usually does, and makes the site's model the
exported one: their logits differ by 4e-7 in a small LeViT.

`merge_and_unload()` dropped the tail, since the tail is a hook. A state-dict hook would have covered every way of saving, but
PEFT calls `state_dict()` for each checkpoint, and would have had a folded copy of every matrix made each time. The tuner's class
is swapped instead, which also survives `copy.deepcopy`.

## All of a record's text

A list of known fields would miss the next one. So the rule is the other way round: whatever holds text and was not used is
refused, unless it is a label such as `id`, or is repeated inside the text that was used, as Alpaca's fields are in its `text`.

Reading a field is not enough, since a chat template skips what it does not know. SmolLM2's writes neither tools nor tool calls.
Searching the rendered text for each string is fooled by a short one that the question also holds. So each such field is taken
out and the record rendered again: if nothing changes, the field was dropped.

`--completions-only` is off by default by the same rule: no text of a record goes unlearnt unless someone asks for that.

## Extras in float32

A unit of bfloat16 at 1 is 0.008, so a norm's weight never took a step of 2e-4.

| Option | Verdict |
| --- | --- |
| Float32 copies in the optimizer | Serves `train` alone. A Learner's user makes the optimizer. |
| Make the parameters float32 | Right under autocast. Without it a float32 bias meets a bfloat16 weight, and the pass fails. |
| `torch.nn.utils.parametrize` | Renames the parameters, which PEFT saves by name |
| Float32 parameters, hidden behind a cast during each pass | Chosen |

The hooks are on every module above the parameter, since a parent may read its child's weight or dtype, and recomputed activations enter in the middle.
