# Where module names come from

## The problem

0.3.0 worked out each layer's name and kind from the checkpoint's keys and some tables: four renamings, a list of body
prefixes, a list of types that tie their embeddings. transformers 5 renames keys as it loads, by rules that differ for
each class, and PEFT goes by the names after loading. Of 42 common architectures taken through a round, 10 failed, mostly
after training. Worse, PEFT only warns when a factor's name fits no layer, so a site could start without the last round.

## Options

| Option | Outcome |
|---|---|
| Longer tables | Not tried. The rules are per class and change between releases. |
| Load the model for real and match tensors by value | Not built: it needs a 7B model's memory on the admin's machine. |
| Rename at each site, with the site's transformers | Not built: a pull and the tar route would need torch. |
| Build each class on the meta device, and run the keys through transformers' own renaming | Chosen. 1.5 s of CPU for Llama 7B's shape, after about 6 s of imports. |

The cost is that `model create` needs torch, and that the names are those of the admin's release of transformers. A site
on a release with other names is refused by the check of its factors; it is not merged wrongly. The two functions used,
`get_model_conversion_mapping` and `rename_source_key`, are not documented, but PEFT depends on both.

## What names alone did not settle

- **A subclass of `Linear` or `Embedding` may compute something else.** Llama 4's router returns a tuple, and OPT's
  positions add an offset, while Falcon's linear and Gemma's scaled embedding are fine. Rather than list them, each such
  layer is run once on a made-up weight and compared with what PEFT assumes.
- **PEFT has rules of its own.** It refuses Mamba's `out_proj`, and takes `down_proj` in a mixture of experts to mean the
  packed experts too. So an adapter is made, saved and loaded on the meta model, and a layer that fails is skipped with
  PEFT's reason. Targets are written as the shortest ending that names nothing else.
- **One checkpoint, two classes.** `AutoModelForCausalLM` loads only the text half of Qwen3.5, Llama 4 and Llama 3.2 Vision,
  under other names. The pull cannot know which class a site will choose, and PEFT ignores keys that it cannot place, so the
  pulled adapter holds those factors under both names. That costs local disk only. Exports have one name.
- **A class with a random head.** PEFT records the class in `auto_mapping`, but only when `task_type` is unset. That is why
  classifiers get no `task_type`; the other reason is that PEFT would add `modules_to_save` of its own.

## Results

All 42 architectures are right, with none refused. The test suite keeps 22 layouts.

Once, every class for causal, masked, sequence-to-sequence, image-and-text, image and speech tasks in transformers 5.27 was
shrunk and tried, 441 in all. No name was wrong.

| Outcome | Classes |
|---|---|
| Each target is the tensor that its key holds, and an adapter gives the outputs of its merge | 276 |
| The targets are right; outputs were not compared, as the generic inputs did not fit or gave zeros | 84 |
| Could not be shrunk by the generic rule, so not tried | 69 |
| Refused: convolutions only (8), or PEFT itself cannot wrap the model (2) | 10 |
| Wrongly refused, then mended: Marian never saves its sinusoids | 1 |
| FalconMamba, whose adapter and merge differ when every factor is perturbed | 1 |

Mamba's code reads `dt_proj.weight` without calling the layer, so that adapter should get no gradient and stay zero. Such
layers are not detected.

## The tokenizer

A pushed folder's tokenizer is compared by meaning, not by bytes, because transformers rewrites the files when it saves.
Ten published tokenizers, saved again with a padding token set, all pass, and all ten are refused with one added token.
The first attempt missed the one whose base has `vocab.txt` but no `tokenizer.json`. A base with only a SentencePiece model is
compared by its template and its begin and end tokens alone.

## Keys that are never loaded

A pull names each target by its shortest ending that names nothing else. Qwen3.5 stores a draft head under `mtp.layers.0`, which transformers
ignores. That took every short ending of the first layer, so its targets began with `language_model.`, and the text model has no such module.

Recording which keys no class loads gives the short names back. It does not help a model that exists already, and it is only half of the cause:
the ending was chosen without looking at the layer's name in the text model. Now that name gets an ending too. In Llama 4 it can have none, since
`model.layers.0.self_attn.q_proj` is also the end of a vision layer's name. If only one of the two is a target, the pull gives PEFT a pattern of whole names.

Where a pull's targets became a pattern, the check for an embedding that a save had dropped saw no targets, since it read only lists, and the push passed. It now reads that pattern too.
