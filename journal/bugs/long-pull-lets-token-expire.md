# A token expired in the middle of a long pull

**Found by:** a model-run test of links.

**How it showed:** With a lifetime of an hour, a first pull of 80 minutes was refused in minute 62, and the site needed a new token.

**Cause:** Only `/latest` and `/v1/me` renew, and neither a pull nor a push asked them while it ran.

**Fix:** A transfer asks `/v1/me` every five minutes. A download also goes by the dates of its answers, since a timer stands still while a machine sleeps.
Renewals on the answers with files were rejected: a cache would keep them and hand them to other sites, and a push is one long request.

**Test:** `test_a_token_is_renewed_during_a_transfer` in `tests/ops/test_long_transfers.py`.

**Cost:** One small request in five minutes of a transfer.
