Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A restore ended tokens by marks that were older than its snapshot

**Found by:** a model-run test of restores.

**How it showed:** A model that had once been restored took over another's sites after that one's snapshot. The restore of the snapshot
ended the token of each site that had ever been rotated at the taker, though nobody had ended one since.

**Cause:** Every mark by name at an heir that the snapshot did not know counted as later than the snapshot.

**Fix:** In the snapshot's own ledger, the mark's revision decides for all heirs.

**Test:** `test_a_rotation_at_a_later_heir_from_before_the_snapshot_ends_none_of_its_tokens` in `tests/ops/test_ended_tokens.py`.

**Cost:** Another ledger's revisions cannot be compared, so after a recovery such a mark still ends the token. The restore names the site, and `site rotate` lets it back in.
That stays open, as an expected failure in `tests/recovery/test_admins.py`. To note the heir's count of deletions at the take-over was rejected by reading, and not tried:
histories count deletions differently, so it could revive a revoked token.
