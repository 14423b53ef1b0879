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
| Hash every tensor | It reads 13 GB before each push, when the site has no time to spare. |
| Small tensors whole, and of large ones an entry of each row and each column | Chosen. Any training or merge moves nearly every entry, and an edited token moves a row. One changed entry of a large matrix can pass. |

A cast is no change, nor is `merge_adapter` followed by its inverse: each entry may differ by two roundings of the coarser dtype.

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
