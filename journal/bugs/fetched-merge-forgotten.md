# A discard forgot the merge that a site had fetched

**Found by:** a model-run test of suspects.

**How it showed:** A scorer fetched the held version, the admin discarded the round and revoked a site, and the others trained again. The scorer had the leaver's update to 0.00%, with no flag.

**Cause:** Only published versions were compared.

**Fix:** Whatever withdraws a merge that was fetched notes its start and a fingerprint of its sites in the round. Later rounds are compared with those as with published versions. The fingerprint is of the sites' numbers, so an erasure does not spoil it.

**Test:** `test_a_discarded_merge_is_compared_with_if_a_site_has_fetched_it` in `tests/rounds/test_exposure.py`.

**Cost:** Up to 64 notes of about 80 bytes in the round.
