# `site set` and `site cap` confirmed limits for a site that had been taken over

**Found by:** a model-run test of identity.

**How it showed:** The admin named the old model. Neither limit applied at the new one, nor after the take-over was undone.

**Cause:** Only the old model's copy was written, and the move back replaced it.

**Fix:** Both are refused with the new model's name. A cap is still taken while the site has an upload in the old model's round, for which it vouches.

**Test:** `Alone.cap` in `tests/rounds/walks.py`.
