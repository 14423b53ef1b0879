# A chat template with other line breaks passed

**Found.** By a model-run test that rebuilt situations from public bug reports.

**How it showed.** A template with one more line break was accepted. The site's conversation had 41 tokens, and the export's 39.

**Cause.** All white space was collapsed before the comparison, also that which the template writes.

**Fix.** Templates that differ are compared by Jinja's lexer, with transformers' settings, so only white space that is never
written is free. Rendering a sample conversation would miss the branches that it does not take. Named templates are compared too.

**Test.** `tests/train/test_tokenizer.py`, `test_a_change_is_refused_in_a_folder_and_in_memory_or_in_neither`.

**Cost.** Without Jinja on the machine that pushes, templates must be the same to the letter.
