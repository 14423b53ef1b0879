# A withdrawn merge's score counted for the published one

**Found by:** a model-run test of admins and scores.

**How it showed:** A site pulled the held version and then another. After an exclusion, its `report` was filed under a merge that it had never fetched.

**Cause:** Its folder knew only the last pull, so the score named no manifest, and the node assumed the published one.

**Fix:** The ledger records which held merge was first fetched. If another was published, a score must name its manifest. A longer memory in the folder would not have helped curl.

**Test:** `test_a_score_without_a_manifest_is_refused_once_another_merge_was_fetched` in `tests/ops/test_scores.py`.
