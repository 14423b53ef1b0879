# Planning one copy of a budget lowered the machine's count

**Found by:** a model-run test of the operator's tools, by reading.

**How it showed:** One copy paid for a round while another was being planned anew, which can take 25 s. The second then wrote its
lower count, and the round could be spent again.

**Cause:** Only a charge compared and wrote the count under its lock.

**Fix:** Every write does.

**Test:** `test_a_copy_that_is_being_planned_anew_does_not_lower_the_machines_count` in `tests/train/test_spending.py`.
