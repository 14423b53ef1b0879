# A second withdrawal was confirmed and not recorded

**Found by:** model-run tests of identity and of restores.

**How it showed:** After a restore of an older snapshot, or a take-over that was made twice, `withdraw` exited with 0, and the site's last upload counted.

**Cause:** A request was a repeat if its version was covered. Two histories' different withdrawals were also counted as one.

**Fix:** Each has an id, and a record keeps their union.

**Test:** `test_so_does_one_with_an_id_in_the_same_round_and_one_without_is_new_there` and `test_two_histories_withdrawals_add_up` in `tests/rounds/test_withdrawal.py`, and `tests/rounds/work_walks.py`.

**Cost:** Running the command twice makes two withdrawals.
