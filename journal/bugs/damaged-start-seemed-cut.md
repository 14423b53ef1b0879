# One flipped bit in a stored start kept its upload out

**Found by:** a model-run test of the core, which flipped 82 bits of a start.

**How it showed:** Every resume got 503 `cut`, at every node, and the same start was offered again until the round was over.

**Cause:** The flip raised the count of parts, so the header seemed longer than the whole upload. No hash has vouched for that count when it is read, and to run out of bytes passed for a broken link, which keeps the start.

**Fix:** A resume that is read past its end is damaged, so its starts are dropped and the site begins again.

**Test:** `test_a_start_that_was_damaged_after_its_check_is_sent_again` in `tests/simulation/test_resuming_in_place.py`.
