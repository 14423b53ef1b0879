# `push` compared two settings of a saved config

**Found.** The journal admitted it, and a model-run test that rebuilt situations from public bug reports showed it.

**How it showed.** A site stretched the rotary positions and saved `config.json` beside its adapter. The push was accepted, and
the export's logits were off by 2.8 times the training.

**Cause.** Releases of transformers spell a config differently, so only the labels and `problem_type` were compared.

**Fix.** If the files differ, transformers loads both, and the Learner's rule compares them. Comparing the keys that both files
have would miss `rope_scaling` against `rope_parameters`. A trial on 27 pairs of classes refused two that were right:
`T5EncoderModel` and `BartForCausalLM` change their config as they are built. So a config also passes if some class of the model's
type makes it of the published one. Of a file from another release than the installed one, settings that the installed one lacks
are left out. Where transformers is missing or the config needs the model's code, the files are compared directly if one release
wrote both, and otherwise only in the labels and `problem_type`.

**Test.** `tests/train/test_config.py`, `test_a_saved_config_is_compared_whole_with_one_in_an_older_spelling`, and the two after
it for what must pass.

**Cost.** Such a push imports transformers and torch, which takes seconds.
