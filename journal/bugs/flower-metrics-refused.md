# A Flower client's metrics lost it a round

**Found by:** a model-run test of a whole programme.

**How it showed:** A `fit` returned a flag and a text among its metrics. The manual's loop trained round 1, and its push was refused.

**Cause:** A push takes only numbers under plain names, and Flower allows more.

**Fix:** `round.push` sends a flag as 0 or 1, writes `_` for a space or a sign in a name, and leaves a text out with a warning. An `epsilon`
that is a text is still refused, since it marks the round as private.

**Test:** `tests/train/test_from_flower.py`.
