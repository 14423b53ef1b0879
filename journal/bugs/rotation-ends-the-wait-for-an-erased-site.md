# A new token ended the wait for an erased site

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

- **Found by** a model-run test of going back.
- **How it showed.** A restored round waited for an erased site whose upload it lacked. After `site rotate`, it was published without the site and without `--accept-exposure`, which gave that update away.
- **Cause.** `obstacles.erased_sites` skipped a site that had a token, though it had not uploaded.
- **Fix.** The round waits until the site uploads or the admin decides.
- **Test.** `test_a_new_token_does_not_end_the_wait_for_an_erased_site` in `tests/recovery/test_safeguards.py`.
