# A long prompt lost its beginning

**Found by:** a model-run test of a whole programme.

**How it showed:** With `--completions-only` and prompts of over 512 tokens, two files with wholly different notes gave the same version.
Nothing was said.

**Cause:** A record was cut at fixed places, and a piece with nothing to predict was dropped. The part of a later prompt that ended a piece
was lost too, since no predicted token followed it.

**Fix:** A piece begins at the last token that the one before predicted, and grows to hold its whole prompt. Such a long piece goes through
the model alone, so a batch is not padded to it. A prompt that the model cannot take is refused with its line. Refusing every prompt over
`--length` would have been simpler, but would stop ordinary files under the defaults.

**Test:** `test_no_cut_parts_a_prompt_from_its_answer` in `tests/train/test_records.py`, and
`test_a_long_prompt_reaches_the_model_whole_and_alone_or_is_refused` in `tests/train/test_command.py`.

**Cost:** Long prompts now take their time and memory, and losses on such files change.
