# A form with another site's training counted twice

**Found by:** a model-run test of links.

**How it showed:** Site a's verified run was sent as a form with site b's token, and accepted. Site a was told that it was late, and carried the work. The export held it 2.000 times.

**Cause:** Only the Python client compared the proof's site with the sender.

**Fix:** `upload.check_verdict` holds all that a proof forbids, and the client and the form's route both call it.

**Test:** `test_a_training_on_another_sites_pull_is_refused_since_that_site_may_carry_it` in `tests/client/test_proof.py`, on every route.

**Cost:** None.
