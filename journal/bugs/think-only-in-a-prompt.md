# A model was served with a prompt that training never showed

**Found by:** the fix for [a score of 0](exact-match-asks-in-another-form.md).

**How it showed:** DeepSeek-R1's template ends a prompt with `<think>`, and writes a finished conversation without it. An export has that template, so the model was asked in a form that it had not learnt.

**Cause:** `train` took a template's text of a conversation for what follows its prompt. Of the 118 published templates in TRL, that is untrue of 18 for a plain answer.

**Fix:** `train` writes the last answer after the real prompt, and closes the block first. That is now untrue of none, and `code/answer_masks.py` has the same 736 right masks and no wrong one.

| Option | Outcome |
|---|---|
| Take `<think>` out of the export's template | Not built. It is wrong for sites that trained on reasoning or on plain text, and uploads do not say which they did. |
| Refuse such templates | Not built. It refuses six families. |
| Close the block after an empty line, as Qwen3 does | Not built. The two line breaks can be one token, which the prompt does not end with. |

Earlier answers stay as a server writes them into the history. So does a record's own reasoning under a template whose prompt switches reasoning off, as five do.
A script of the site's own renders its own text. Its upload is the same whichever form it chose, so that stays open.

**Test:** `test_an_exports_template_asks_in_the_form_that_training_showed` in `tests/train/test_companions.py`, and `tests/train/test_thinking.py`.

**Cost:** Such a model learns to answer without reasoning. `exact_match` asks as a server does, so it can be 0 for a model that a script or an earlier release taught the other form.
Saved steps under these templates are trained again once. Each conversation is rendered twice as often, which was not timed.
