# A second copy of the ledger revived a revoked site's token

**Found by:** a model-run test of the ledger's recovery.

**How it showed:** A site's token was rotated between two copies of the ledger. The older was accepted, or an older backup restored,
which left the site with no token. The admin revoked the site. Once the newer copy was accepted, the site pulled and pushed again.

**Cause:** A node's note knew a token as ended only if the ledger had it when it was revoked or rotated.

**Fix:** The note also keeps the tokens that have left the ledger without an end. One counts as ended once the admin has given its site
another or none, by the rule that a restore uses. Comparing the accepted copy with the note's last `given` would need no list, but
a node that was away would then revoke tokens that were given since.

**Cost:** The note keeps the token hashes of deleted models. A site that is revoked in the wrong copy stays so in the right one,
even if it was let back in between them, since to revoke it again would have written nothing.

**Test:** `test_a_revocation_or_rotation_also_ends_a_token_that_only_a_later_copy_has` in `tests/rounds/test_resuming.py`.
