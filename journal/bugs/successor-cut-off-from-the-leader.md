# A successor that could not reach the old leader never voted

**Found by** a model-run test that traced open leads on real processes.

**How it showed.** Its firewall was open only to the hosts that stay. After 120 s it had no vote, and `status` gave no cause.

**Cause.** A learner gets its data only from the leader, and the leadership moved only once it had caught up.

**Fix.** A leader that cannot reach a successor hands over, and the successor says whom it cannot reach.

**Test.** `test_a_leader_that_cannot_reach_a_successor_hands_over` in `tests/ledger/test_moves.py`, and `tests/deploy/test_orders.py`.
