# A late enrolment brought an erased name back

**Found by:** a model's review of the causes of other late requests.

**How it showed:** An enrolment without a revision came again after the site's erasure, and enrolled the name anew.

**Cause:** An enrolment was taken for a change that can undo nothing.

**Fix:** Enrolling a name that was erased needs a revision.

**Test:** `test_an_enrolment_of_unknown_age_does_not_bring_an_erased_name_back` in `tests/ops/test_late_changes.py`.

**Cost:** None for the commands, which always state one.
