# A site's text forged lines in the admin's list of refusals

**Found by:** a model-run test of the admin's tools.

**How it showed:** A query field with a line break and terminal codes in its name made `exactmerge refusals` print a made-up line
about another site.

**Cause:** The parser's message quotes the name as it is, and the ledger and the table passed it on.

**Fix:** Unprintable characters are spelt out as a refusal is recorded, and in every table, which also covers those already
stored.

**Test:** `test_a_sites_text_stays_on_its_own_line_of_the_refusals` in `tests/ops/test_answers.py`.
