# A site's later privacy hid the flag for its plain upload

**Found by:** a model's reading of the code, in a test of the operator's tools.

**How it showed:** A site sent a plain update, and a private one in the next round. After a rollback the first round was repeated without it. The two versions
differed by the plain update, and the site was not flagged. With the two uploads the other way round, it was flagged for nothing.

**Cause:** A site that is exposed by its absence was judged by its last upload, even an excluded one.

**Fix:** A version also notes the fingerprint of the sites that were private in it. The absent site was private if the two versions' private sites differ by it.
Where that cannot be told, as for a version of an earlier release that no longer holds the site's last upload, the site is flagged.

**Test:** `test_an_absent_site_is_judged_by_its_upload_in_the_twin` in `tests/rounds/test_exposure.py`.

**Cost:** One more field in a version's entry. A private site can be flagged for its absence if several others began or ended private training between the two versions.
