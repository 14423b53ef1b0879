# The status of an ended programme hid the wait for an erased site

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

- **Found by** a model-run test of going back.
- **How it showed.** After a restore, `site erase` was refused until the admin decided "as `exactmerge status` asks", and the status asked nothing.
- **Cause.** The status of an ended programme did not look for erased sites.
- **Fix.** It names them, and the exclusion that ends the wait.
- **Test.** `test_an_ended_programme_names_the_erased_site_that_it_waits_for` in `tests/recovery/test_safeguards.py`.
