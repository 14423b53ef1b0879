# An upload that counted with `--assume-start` was called refused when repeated without it

**Found by:** a model-run test of the clients and connectors.

**How it showed:** A script's push was refused, a person pushed it with `--assume-start`, and the script's retry was told that it never counts. So it was with curl.

**Cause:** The checks of the start come before the search for a receipt, at the site and for a form.

**Fix:** After such a refusal the site looks for the adapter's receipt, if it has an upload in that round or a later one. An adapter that cannot be read without the site's word is read
again with it, only to learn its name. A node does the same for a form.

**Test:** the first two in `tests/client/test_vouched_repeats.py`.

**Cost:** A refusal that `--assume-start` would lift now takes one request, so while the cluster is down the answer is that it is unavailable.
