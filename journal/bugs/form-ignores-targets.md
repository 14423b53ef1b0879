# A form's `targets` was ignored

**Found by:** a model-run test of links, as a lead.

**How it showed:** A form with `targets=nope`, and no `version` or `rank`, was accepted.

**Cause:** The start then came from the stamp alone.

**Fix:** `targets` must select the stamp's matrices, or the form is refused.

**Test:** `test_a_form_whose_targets_are_not_its_starts_is_refused` in `tests/ops/test_understanding.py`.

**Cost:** None.
