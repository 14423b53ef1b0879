# A dangling link in the base stopped every pull

**Found by:** A model-run test of the changes to a site's client, before their release.

**How it showed:** After the weights were moved to a disk that was then wiped, every pull ended with `ENOENT`.

**Cause:** The look at the old base's access times raised.

**Fix:** Weights that cannot be looked at count as gone.

**Test:** `tests/client/test_loaded_base.py::test_weights_that_were_removed_to_make_room_may_have_been_loaded`
