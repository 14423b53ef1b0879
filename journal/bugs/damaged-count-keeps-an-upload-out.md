# A flipped bit in a kept start keeps its upload out

**Found by:** a model-run test of resumed uploads, with bits flipped in their starts.

**How it showed:** Every resume at every node got `cut`, and was offered the same start again. The Python client gave up.

**Cause:** The bit raised the count of parts, so the header seemed longer than the whole upload. `Source.header` then raises `Cut`, and `put_upload` discards a start only for `Damaged` and `BadPrefix`.

**Fix:** Open.

**Test:** `test_a_start_whose_count_of_parts_is_damaged_is_not_offered_again` in `tests/ops/test_uploads_after_changes.py`.
