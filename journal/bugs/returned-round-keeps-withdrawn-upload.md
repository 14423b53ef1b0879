# A round that had come back kept a withdrawn upload for a fetch that never happened

**Found by:** model-run tests of identity and of restores.

**How it showed:** The snapshot was taken while scores of a held version were asked for. A withdrawal after the restore left the upload in the round.

**Cause:** A snapshot supposes that such a version was fetched, and a withdrawal went by that.

**Fix:** A round that has come back is held anyway, so it always gives the upload up. An erasure goes by the same rule.

**Test:** `test_a_restore_sets_it_aside_though_a_site_might_have_fetched_the_snapshots_version` in `tests/rounds/test_withdrawal.py`.
