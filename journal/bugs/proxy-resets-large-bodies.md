# No push got through a proxy that resets large bodies

**Found by.** A model's reading of the journal.

**How it showed.** Every try was cut, until the patience ran out.

**Cause.** Only a 400, 403 or 413 made the client send in pieces.

**Fix.** Three cuts of the very same bytes do too, if a small request then gets through. That is a guess, so it holds
for one body and not for the link: an outage must not leave a client sending pieces of 8 KiB for good.

**Test.** `tests/client/test_outages.py`: `test_a_push_gets_through_a_proxy_that_resets_large_bodies`.

**Cost.** Each push finds the limit anew, at three tries for each halving. As before, some refusals come only after the
last piece, which costs time and nothing else.
