# A repeated round in which one site sent no change was not held

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** After a rollback three sites trained again, and the fourth sent its pull unchanged. The version was published without a flag.

**Cause:** The fingerprint of a round had every site that counted, so the two rounds looked alike.

**Fix:** It has only the sites that changed something. Fingerprints of earlier releases have the others too, so a round with idle sites is compared in both ways.

**Test:** `test_a_site_that_sends_no_change_is_as_good_as_absent_from_a_repeated_round` in `tests/rounds/test_exposure_hold.py`.
