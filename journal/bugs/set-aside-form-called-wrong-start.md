# A form that was set aside was told that its start was wrong

**Found by:** A lead from a model-run test of the nodes.

**How it showed:** A form was accepted with `assume_start`, and excluded. Its repeat without that got `wrong_start`, and not `set_aside`.

**Cause:** The [search for its receipt](unvouched-repeat-refused.md) dropped every refusal that it met.

**Fix:** It passes on `set_aside`, as the Python client does.

**Test:** `test_a_form_that_was_vouched_for_and_set_aside_is_told_so_without_that` in `tests/client/test_vouched_repeats.py`.
