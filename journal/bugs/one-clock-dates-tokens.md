# One wrong clock expired or revived tokens

**Found by:** a model-run test of links and clocks.

**How it showed:** A fast node called new tokens expired. A slow node renewed an expired one, and a lifetime that it set shut every site out.

**Cause:** The node that took the request used its own time of day.

**Fix:** The median of the nodes' clocks decides. See [the design](../dating-tokens.md).

**Test:** `test_one_wrong_clock_of_three_dates_expires_and_revives_no_token` in `tests/ops/test_expiry.py`.

**Cost:** A token that can expire works only while a storage quorum of nodes can reach each other.
