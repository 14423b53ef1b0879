# A new token at a model that the site had left forgot its withdrawal

**Found by:** a model-run test of the known bugs.

**How it showed:** The site was revoked at two models and given a token for each. An adapter from before its withdrawal then counted.

**Cause:** That makes a second record, which got only the cap and `epsilon`.

**Fix:** It also inherits the withdrawals, the pause and the private rounds.

**Test:** `tests/rounds/work_walks.py`.
