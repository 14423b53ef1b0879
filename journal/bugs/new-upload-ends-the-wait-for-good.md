# Open: a new upload ends the wait for an erased site, even if it is then set aside

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

- **Found by** a model-run check of [the fix for a rotation](rotation-ends-the-wait-for-an-erased-site.md).
- **How it showed.** A restored round waited for an erased site. That site got a new token, uploaded again, and was erased again. The round was then published without it, with no flag and without `--accept-exposure`. Whoever has the version from before the restore can subtract the two.
- **Cause.** `obstacles.erased_sites` skips a site that has an upload in the round, so `site erase` no longer asks.
- **No fix was tried.** The round still has the site's `unseen_upload`. Both `erasure.begin` and `admin.exclude` would have to ask for the decision by that mark.
- **Until then.** Publish or discard the round before you erase that site again.
- **Test.** `test_nor_is_an_erased_site_that_is_let_back_in_sends_again_and_is_erased_again` in `tests/recovery/test_missing_uploads.py`, an expected failure.
