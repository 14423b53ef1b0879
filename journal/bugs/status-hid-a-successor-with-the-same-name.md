# `status` hid a successor that kept the name

**Found by** a model-run test of the orders that move a seat.

**How it showed.** The successor waited for a member that was down. `status` showed neither it nor its wait, and listed its name as voting.

**Cause.** `Charter.hosts` joined the seats and the successors by name, so the members never told the nodes of that address.

**Fix.** It goes by address.

**Test.** `test_status_gives_the_wait_of_a_successor_that_keeps_the_name` in `tests/recovery/test_orders.py`.
