# A recovery counted a replaced host, and left two ledgers

**Found by** a model-run test of the orders that move a seat.

**How it showed.** c died, and d took its seat. Later b and d were cut off and went on, a lost its data, and c was switched on. After an order for b, `recover --from` asked for no `--lost`.
b and d then confirmed an upload that the new ledger lacked.

**Cause.** The command went by the seats in the copy of c, and a and c are most of those. It doubted only a copy that knew of a successor, although the settings named the silent d.

**Fix.** Once the settings have an order, every silent host counts as one that may have a seat. So does a host that came and went in the orders which the copy has missed.
If those could be most of the seats, and the ledger was not seen to work, the command asks for `--lost`. It also gives each host the latest charter before it retires the ledger, so one that returns just then does not count for its old seat.

**Cost.** A recovery asks for `--lost` while a dead member's successor is silent too. Starting the successor ends that.

**Test.** `test_a_recovery_is_refused_while_a_silent_successor_may_have_a_quorum_with_a_silent_member` and the test after it, in `tests/recovery/test_orders.py`.
