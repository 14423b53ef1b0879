# A published version could rest on two copies of an upload for minutes

**Found by:** a model's review of [how folds are kept](../keeping-folds.md).

**How it showed:** It was not seen to lose anything. A third copy waited for up to 120 s while sites downloaded, and the fold's results went before it. Two lost disks in that time would have lost the version.

**Cause:** Repair did not know that a deferred version is nothing but its uploads.

**Fix:** Those uploads go first among the third copies, and wait for no lull.

**Test:** `test_the_uploads_of_a_deferred_version_get_their_third_copies_at_once` in `tests/simulation/test_keeping_folds.py`.

**Cost:** They share the nodes' links with the downloads, one at a time on each node. By the sizes of a national round that is at most 217 GB beside 3.1 TB. It was not timed at that size.
At the brief's size a node writes about 20 MB/s during the downloads, while it sends 190 and half its cores are idle. We left that as it is.
