# A site was not told that a restore had lost its upload

**Found by:** a model-run test of the known suspects.

**How it showed:** The cluster was restored from before a push. The site's `pull --wait` waited through that round and exited with 0, though
its folder still had the upload. The version lacked it.

**Cause:** A folder recorded which uploads may have left, but not which were confirmed. It sent one again only if the cluster asked, and a
restored cluster cannot know to ask.

**Fix:** The folder keeps each site's newest receipt with its metrics, and compares every answer of the cluster with it. If the cluster has
forgotten it, the same bytes are sent again while the round is open. Otherwise the site is warned once. An answer counts as evidence only if
it was asked for after the receipt was read, since a poll can cross a push. An upload that the site knows to be set aside is not sent again.

**Test:** `test_an_upload_that_a_restore_lost_is_sent_again_or_its_site_is_told` in `tests/client/test_carry.py`.
In the fault story `version_made_anew_after_a_restore` the sites now lose their kept uploads, since it needs another version 1.

**Cost:** One more synced write for each push. If an exclusion was lost too, and the site never heard of it, the admin must exclude the
upload again.
