# A withdrawn merge was served as the published version

**Found by:** a model-run test of the core under load.

**How it showed:** A node lost the ledger while a version was held. After an exclusion and an approval elsewhere, it still gave
the admin the first merge as that version, for up to 30 s.

**Cause:** A version's files are served from the node's own view, since they never change. A held version's can.

**Fix:** A node makes sure of its view before it serves a file of a version that it does not know as published.

**Test:** `test_a_merge_that_was_withdrawn_is_not_served` in `tests/simulation/test_old_views.py`.
