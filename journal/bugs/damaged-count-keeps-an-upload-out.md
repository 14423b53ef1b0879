# A flipped bit in a kept start keeps its upload out

**Found by:** a model-run test of resumed uploads, with bits flipped in their starts.

**How it showed:** Every resume at every node got `cut`, and was offered the same start again. The Python client gave up.

**Cause:** The bit raised the count of parts, so the header seemed longer than the whole upload. `Source.header` then raised `Cut`, and `put_upload` discarded a start only for `Damaged` and `BadPrefix`.

**Fix:** A resume that is read past its end is damaged, so its starts are dropped and the site begins again.

**Test:** `test_a_start_whose_count_of_parts_is_damaged_is_not_offered_again` in `tests/ops/test_uploads_after_changes.py`, and `test_a_start_that_was_damaged_after_its_check_is_sent_again` in `tests/simulation/test_resuming_in_place.py`.
