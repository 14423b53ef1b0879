# A Learner accepted another end token

**Found.** By a model-run test that rebuilt situations from public bug reports.

**How it showed.** With `SFTConfig(eos_token=...)` the site's model stopped after 3 tokens, and the export ran to the limit.

**Cause.** The Learner had a rule of its own, which looked at the vocabulary's size and the template. Neither it nor `push`
compared how a text is split.

**Fix.** `checkpoints/text/tokenizer.py` has one rule for a saved tokenizer and one in memory: templates, begin and end tokens, every
token, and the normalizer, first split and merges. Where those are spelled differently, both tokenizers split some hard texts and
every word of the vocabulary. `add_eos_token` and `add_bos_token` stay free: they are usual in right recipes, and do what the site
could do in its texts. The rule also covers `learner.processor`, and through `round.callback()` a tokenizer that a Trainer loaded
by itself, before the first step.

**Test.** `tests/train/test_tokenizer.py`, `test_a_change_is_refused_in_a_folder_and_in_memory_or_in_neither` and
`test_a_trainer_with_another_end_token_is_refused_before_its_first_step`.

**Cost.** With SmolLM2's 49,152 tokens on a busy machine: 0.5 s for each push and each Trainer of a Learner, and 3 s for a folder
whose tokenizer is spelled otherwise than the base's.
