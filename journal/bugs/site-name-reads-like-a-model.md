# A site's name passed for a model's, and hid another site's erasure

**Found by:** a model-run test of the operator's tools.

**How it showed:** "Sisters of Mercy (North)" was enrolled in one call with a site that was later erased, while the model was deleted.
A restore on a new cluster brought the erased site back, with its token.

**Cause:** A line's models are found by a pattern, which also matched " of Mercy (" inside the quoted name. A line about two models decides nothing.

**Fix:** The pattern sees only what is outside the quotes.

**Test:** `test_a_name_that_reads_like_a_line_of_the_log_hides_no_other_sites_erasure` in `tests/ops/test_going_back.py`.
