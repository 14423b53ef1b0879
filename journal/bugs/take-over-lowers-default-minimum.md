# After a take-over, a site's leaving published a round of two

**Found by:** a model-run test of identity.

**How it showed:** A site that had not called since the move was revoked. The default `min_sites` fell to 2, and one site worked out the other's update.

**Cause:** Each site arrived as one that had never pulled. Sites that had left before the move were not counted at all.

**Fix:** That a site has pulled follows it. A take-over that would lower the default needs `--accept-differences`.

**Test:** `test_a_take_over_does_not_lower_the_default_minimum` in `tests/recovery/test_withdrawal.py`. `test_each_field_of_an_enrolment_moves_or_stays_or_copies_the_record` in `tests/rounds/test_withdrawal.py` guards new fields.
