# The exclusion of an erased site cannot be repeated once it has a new token

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

**Found by:** a model-run test of the wait for an erased site.

**How it showed:** A restored round waited for an erased site, which the admin then gave a new token. `round exclude --accept-exposure` ended the wait, but its repeat exited with 3.

**Cause:** Such an exclusion leaves no trace. `_is_erased_without_upload` knows its repeat only by the site's having no token.

**Still open,** with no fix tried. The first command has its effect, and the repeat changes nothing.

**Test:** The last in `tests/recovery/test_safeguards.py` is expected to fail.
