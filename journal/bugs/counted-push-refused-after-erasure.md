# A push that had counted was called refused after an erasure

**Found by:** a model-run test of the clients' record.

**How it showed:** A site was erased and enrolled again, and repeated a push that version 1 counted. It got `round_closed`, and was warned that the upload would not count.

**Cause:** The erasure took the name off the receipt, and both sides took the missing receipt for a no.

**Fix:** If that round counts an upload of an erased site, and this name may have been that site's, the answer is `forgotten`. Giving the receipt would tie the name to its alias again. The warning now says that nothing tells.

**Test:** `test_a_counted_push_is_not_called_lost_or_refused_after_an_erasure` in `tests/client/test_carry.py`.

**Cost:** A push that was really late for such a round gets `forgotten` too.
