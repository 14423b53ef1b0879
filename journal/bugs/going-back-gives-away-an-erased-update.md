# Going back gave away the update of a site that was erased later

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

**Found by:** a model-run test of restores.

**How it showed:** Version 1 was published with four sites, and one was erased. After a recovery from a copy from before the close, version 1 was made again
of the other three. Four times the first less three times the second was the erased clinic's update, to a relative error of 1e-5.

**Cause:** [The fix](erased-upload-counts-after-going-back.md) that kept such an upload out of the merge set it aside unasked.
A restore that learnt of the erasure from a log had done so before that.

**Fix:** Only an upload that the erasure itself had set aside is set aside again, since no version can have had it.
Any other upload of an erased site gets a mark of its own, and comes back as an obstacle: the round neither closes nor publishes.
As with a held version that was fetched, the admin discards the round or excludes the site with `--accept-exposure`, and `site erase` is refused until then.
The upload is listed among the round's erased blobs, so no format changes.

Two other ways were rejected by reading. To note the round of each erasure would ask less often, but misses erasures by 0.7.0 and those on a cluster that was
restored from too old a snapshot. To mark the round as fetched would stop an exclusion, but not the merge with the upload.

**Tests:** `test_going_back_to_a_round_leaves_the_upload_of_a_site_that_was_erased_after_it_to_the_admin` and
`test_a_held_version_that_comes_back_with_an_erased_sites_upload_can_only_be_given_up` in `tests/recovery/test_admins.py`.

**Cost:** The round also waits where no such version was published: if the name was erased after the model's deletion, or if only a log tells of the erasure.
