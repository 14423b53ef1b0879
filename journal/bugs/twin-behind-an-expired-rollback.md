# A repeated round is not flagged once the rollback before its twin has expired

**Found by:** a model-run test of the operator's tools.

**How it showed:** The earlier version was pinned, and the two differed by one site.

**Cause:** A version's start is followed only through versions that are kept.

**Fix:** Open, and not yet tried. Note each version's start in the version.

**Test:** `test_a_repeat_is_flagged_after_the_rollback_before_its_twin_has_expired` in `tests/rounds/test_exposure.py`, expected
to fail.
