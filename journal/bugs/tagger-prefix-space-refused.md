# A tagger's usual tokenizer was refused

**Found by:** A model-run test of the changes to training, before their release.

**How it showed:** On RoBERTa or GPT-2, a tagger loads its tokenizer with `add_prefix_space=True`. Its push was refused, also with
`--assume-start`.

**Cause:** The comparison of whole tokenizers took the space for another way to split. The tokens are the published tokenizer's
for the same words in running text.

**Fix:** A site's byte-level tokenizer may add the space. It may not drop one that the model's adds, since that gives tokens which
the model's never does.

**Test:** `tests/train/test_tokenizer.py::test_a_site_may_add_a_space_before_its_texts_but_not_drop_the_models`
