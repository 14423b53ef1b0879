# What decides a model's answers beside its weights

## The config

A site that loaded a classifier with its labels in another order taught the shared head the opposite, and every check passed. A padding token
that a site set, and a `problem_type` that creation erased, each made the export answer otherwise than the sites had seen.

A list of the settings that matter would have mended those three, and missed the next: an activation, a rotary scaling, a window. So a `Learner`
compares every setting of the published config, and the list is of those that are free. A gap in that list costs a refusal that names the setting,
where a gap in the other would cost a wrong model. transformers fills in `problem_type` at the first loss, so it is also compared at each push,
and an unset one equals what single labels give.

Refusal alone would have left a decoder's classifier untrainable in batches, since such models come without a padding token. So creation
chooses it, as sites would, and writes it into the config and the tokenizer.

A PEFT folder holds no config, so plain PEFT is checked only where a trainer saved one, and only for labels and `problem_type`: releases of
transformers spell the other settings differently.

## The files

Sending the whole folder would send notes and data to every site. A longer list of names cannot cover an embedder, whose steps lie in folders
that `modules.json` names. So the known names are followed through the configs until nothing new turns up, and the same loop fetches a model
from the hub. Only keys for vocabularies and code count, since a config can also hold a trainer's `train_file`.
