# A second restore dropped an upload, and its site was not told

**Found by:** a model-run test of the clients' record.

**How it showed:** After too old a restore, a site pushed anew from another folder. The admin then restored the right snapshot, with that site's first upload. `wait` and `pull` said nothing.

**Cause:** A site compared only the round of the cluster's receipt with its own.

**Fix:** It compares the upload. If a restored cluster has a receipt of a later round, the site asks whether its own upload counted.

**Test:** `test_a_site_is_told_when_a_restore_puts_another_of_its_uploads_in_the_place` in `tests/client/test_carry.py`.

**Cost:** After a restore, one more request for each call in a folder whose site has since pushed from another. Once that round has expired, nothing tells.
