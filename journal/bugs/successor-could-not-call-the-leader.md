# A successor that could not call the old leader never voted

**Found by** a model-run test of the orders that move a seat.

**How it showed.** The old host led, and its firewall dropped the successor's new connections, or only those between the two etcds. After 100 s the seat had not moved.

**Cause.** The successor had to ask the leader to hand over. The leader did so unasked only if it could not reach the successor's supervisor.

**Fix.** A successor tells whom it replaces, and that host hands over unasked. Any other leader also tries the successor's peer port. A learner that has heard from no leader says so.
Settings that 0.10.1 wrote name nobody, so for those any retired leader hands over, once.

**Test.** `test_a_successor_takes_the_seat_of_a_leader_that_it_cannot_call` in `tests/ledger/test_moves.py`, and `replace_failed_hosts` in `tests/deploy/test_orders.py`.
