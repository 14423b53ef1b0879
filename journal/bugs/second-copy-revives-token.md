Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# A second copy of the ledger revived a revoked site's token

**Found by:** a model-run test of the ledger's recovery.

**How it showed:** A site's token was rotated between two copies of the ledger. The older was accepted, or an older backup restored,
which left the site with no token. The admin revoked the site. Once the newer copy was accepted, the site pulled and pushed again.

**Cause:** A node's note knew a token as ended only if the ledger had it when it was revoked or rotated.

**Fix:** The note also keeps the tokens that have left the ledger without an end. One counts as ended once the admin has given its site
another or none, by the rule that a restore uses. Comparing the accepted copy with the note's last `given` would need no list, but
a node that was away would then revoke tokens that were given since.

A model-run test of that fix found that the notes now kept the names, token hashes and caps of every deleted model's sites, 0.5 MB for each
2,000, for good. They cannot simply go, since a restore in place begins with a deletion. So of a deleted model the note keeps only digests: the marks of its
ended tokens, and the newest 20,000 others. An acceptance now ends any token that has such a mark, which also serves a node that joined
too late to see the token itself.

**Cost:** Up to 2 MB in a note. A token past those 20,000 is not known to a later revocation. It also brought a [bug of its own](wrong-copy-revokes-a-later-token.md).

**Test:** `test_a_revocation_or_rotation_also_ends_a_token_that_only_a_later_copy_has` in `tests/rounds/test_resuming.py`, and
`test_a_note_keeps_only_digests_of_deleted_models_and_only_so_many` with those after it.
