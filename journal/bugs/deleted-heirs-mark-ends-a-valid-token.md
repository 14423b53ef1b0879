Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# Open: a restore ends a valid token for a mark at a deleted heir

- **Found by** a model-run test of [the fix for tokens that ended at a deleted heir](going-back-revives-a-token-ended-at-a-deleted-heir.md).
- **How it showed.** In two ways, a restore shut out a site whose token nobody had ended:
  - A take-over was undone, a backup was taken, and the heir was deleted. A site was erased from the heir, and went on at its own model, which was then restored. On the same ledger, this is older than that fix.
  - Sites came back from a deleted heir by `site rotate`. The model was restored on a standby cluster, a token was rotated there, and the standby's newest snapshot was restored on the first cluster.
- **Cause.** `ended_at_heirs` heeds an heir's mark by name unless it can tell that the token is newer. The mark does not say whether the heir had the token at its deletion. And a restore does not bring a deleted heir's set, so the standby's snapshot has no note that its token outlives the mark.
- **No fix was tried.** Each would pass over a mark, and to do so wrongly revives a revoked token.
- **Until then.** It fails safe. The restore names the site, and `site rotate` lets it back in.
- **Tests.** `test_a_site_works_at_home_after_its_erasure_at_an_heir_that_it_left`, and the one after it, in `tests/recovery/test_tokens.py`. The cases without `site rotate` are expected failures.
