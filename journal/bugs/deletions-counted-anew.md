Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A restore on a second cluster ended a valid token

**Found by:** a model-run test of the operator's tools.

**How it showed:** A token was rotated after a restore in place. The model then moved to a new cluster, whose own first restore in place ended that token.

**Cause:** The mark "all tokens from before deletion 1" came along in the snapshot, and the new cluster counted deletions from 0 again.

**Fix:** A restore raises the count to the highest that its snapshot knows.

**Test:** `test_a_new_cluster_counts_a_models_deletions_on_from_its_snapshot` in `tests/rounds/test_restoring.py`.

**Cost:** A model that 0.7.0 moved keeps its low count. A restore names such a site, and `site rotate` lets it back in.
