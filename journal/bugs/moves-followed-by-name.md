Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A take-over was followed by the site's name

**Found by:** model-run tests of suspects and of the admin's roles.

**How it showed:** After a take-over and a rotation, `site revoke` at the old model said "Revoked", and the site went on. And `site erase` was refused because an unrelated programme had moved a site of the same name.

**Cause:** The check looked for any model with a moved site of that name. A rotation clears that mark, and a namesake has it.

**Fix:** `tokens.working_elsewhere` follows `moved_to`, among the models that the take-overs' marks name by id. Those marks outlive a deleted model in the middle.

**Test:** `test_a_revocation_at_a_model_that_the_site_has_left_names_its_model_and_no_namesakes` in `tests/ops/test_takeover.py`.

**Cost:** None.
