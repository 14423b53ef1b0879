# Two clocks that disagreed renewed no token

**Found by:** a model-run test of the fixes for tokens. It came with [the median clock](../dating-tokens.md).

**How it showed:** One node of three was down, and another a day slow, for a whole lifetime. A site that polled the sound node was served but never renewed, so it was locked out afterwards.

**Cause:** In an even split, a renewal ran from the earlier clock.

**Fix:** A renewal has two times, and each now errs on its own safe side. It runs from the later clock, by which the token is also judged. It is dated by the earlier, so that a later change of the lifetime still applies to it.
Dating it by the later too would let a fast clock's renewal escape a shortening. The date is moved past the renewal that was shown and past the last change, or the site would drop it as older.

**Test:** `test_a_token_is_renewed_while_one_node_is_down_and_the_two_other_clocks_differ` in `tests/ops/test_expiry.py`.

**Cost:** If the later clock is the wrong one, a token that is renewed during the split lasts longer by that error. Only one that is valid by both clocks is renewed.
