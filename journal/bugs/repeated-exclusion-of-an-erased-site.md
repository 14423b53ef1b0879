# The exclusion of an erased site was refused when it was repeated

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

- **Found by** a model-run test of going back.
- **How it showed.** A restored round waited for an erased site whose upload it lacked. `round exclude --round 1 --accept-exposure` ended the wait, but a repeat was refused as `conflict`, before and after the publish.
- **Cause.** A repeat was known by the upload that had been set aside, and there was none.
- **Fix.** An erased site that has come back without a token, and has no upload in that round, counts as left out unless the round waits for it.
- **Test.** `test_the_exclusion_of_an_erased_site_without_an_upload_can_be_repeated` in `tests/recovery/test_safeguards.py`.
