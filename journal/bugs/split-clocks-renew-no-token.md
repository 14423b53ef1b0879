# Two clocks that disagree renew no token

**Found by:** a model-run test of the fixes for tokens. It is open, and came with [the median clock](../dating-tokens.md).

**How it showed:** One node of three was down, and another a day slow, for a whole lifetime. A site that polled the sound node was served but never renewed, so it was locked out afterwards.

**Cause:** In an even split, a renewal is dated by the earlier clock.

**Fix:** None has been tried. To date it by the later clock would let a fast one lengthen tokens. `site rotate` lets the site in again.

**Test:** `test_a_token_is_renewed_while_one_node_is_down_and_another_is_slow` in `tests/ops/test_expiry.py` is expected to fail.
