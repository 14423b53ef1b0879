Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# A restore in place revived an expired token without a lock

**Found by:** a model-run test of the operator's tools.

**How it showed:** Tokens got a lifetime after a snapshot, and one expired. The model was deleted, and restored to that snapshot. The token worked again, and nothing asked the admin to check.

**Cause:** A ledger that descends from the snapshot was taken to know of every token that has ended. An expiry writes nothing.

**Fix:** A deletion records the last change of the lifetime. A snapshot that has not seen it comes back with its sites locked, as on a new cluster. If a later snapshot has that lifetime, the restore says what to do. The finder's script now stops at that lock.
Ending the expired tokens at the deletion was weighed. The ledger need not have seen a site's last renewal, and the write would grow with the sites. Keeping the later lifetime would give every token a new grace.

**Test:** `test_a_snapshot_from_before_a_lifetime_comes_back_locked` in `tests/ops/test_ended_tokens.py`.

**Cost:** The restored policy is the snapshot's. The admin must revoke such tokens before `site confirm`, and set the lifetime again. A test in which the admin confirms without that is expected to fail.
