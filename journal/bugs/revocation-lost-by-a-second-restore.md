Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A revocation was lost by a second restore, or by the undo of a recovery

**Found by:** a model-run test of the operator's tools.

**How it showed:** A rebuilt cluster got a snapshot from before a site's rotation. `site revoke` said "Revoked". The later snapshot was then restored, and the site's token worked.

**Cause:** A token is ended by its digest, which this history had never seen. The mark by name was written only where the same ledger had deleted the model.

**Fix:** At a model that was ever put back, a revocation, a rotation or an erasure also leaves a mark by name. It ends the site's token in any state that has not seen it. A snapshot notes which marks its tokens have seen, since a restore pools the marks of all snapshots.
A revocation that a recovery only carries over leaves no such mark, or each undo would shut out the sites that had been rotated.

**Test:** `test_a_revocation_after_the_restore_of_an_older_snapshot_holds_for_a_later` in `tests/ops/test_ended_tokens.py`, and the last in `tests/rounds/test_ended_tokens.py`.

**Cost:** A site that is let back in after a wrong restore needs a second rotation after the right one.
