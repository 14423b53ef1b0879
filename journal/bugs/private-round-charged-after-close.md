# A private round was charged after it had closed

**Found by.** A model-run test of the training connectors.

**How it showed.** Under a hold, a round closed during the last steps. One of the budget's two rounds was charged
seconds later, for an upload that was refused.

**Cause.** The site went by what its listener had last heard, and that woke only for a new version or after 20 s.

**Fix.** The charge follows a fresh answer: the round is open and has no upload of this site. The listener now also
returns on a close. A round that closes while the upload is on its way is still charged, and must be, since the bytes
have left.

**Test.** `tests/train/test_spending.py`: `test_a_round_that_closes_under_a_hold_is_not_charged`.

**Cost.** One request.
