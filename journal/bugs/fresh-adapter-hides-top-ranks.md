# A fresh adapter hides the site that alone trains the top components

**Found by:** a model-run test of the operator's tools.

**How it showed:** That site was not flagged, and another got its update from two pulls with a cosine of 0.86.

**Cause:** The adapters' ranks are compared, though a fresh one trains none of the head.

**Fix:** Open, and not yet tried. Keep the start's rank in the measures, and compare that too.

**Test:** `test_a_fresh_adapter_is_no_cover_for_the_site_that_alone_trains_the_top_components` in
`tests/client/test_wrong_starts.py`, expected to fail.
