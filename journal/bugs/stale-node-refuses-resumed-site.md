# A node that was behind refused a resumed site as paused

**Found by:** a model-run check of the clients' record.

**How it showed:** A node lost its packets from the ledger for a second, in which the admin resumed a site. That site's pack was refused as `paused`, which is final.

**Cause:** After its sync, the node gave a refusal up only if the policy or the cap had changed.

**Fix:** It judges the cover again on the current view, and goes on with the upload if that passes.

**Test:** `test_a_node_that_is_behind_judges_a_cover_again_before_it_refuses` in `tests/simulation/test_old_views.py`.
