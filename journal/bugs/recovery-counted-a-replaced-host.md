# A recovery counted a replaced host, and left two ledgers

**Found by** a model-run test of the orders that move a seat.

**How it showed.** c died, and d took its seat. Later b and d were cut off and went on, a lost its data, and c was switched on. After an order for b, `recover --from` asked for no `--lost`.
b and d then confirmed an upload that the new ledger lacked.

**Cause.** `EtcdHome.check` goes by the seats in the copy of c, and a and c are most of those. `_may_have_moved` doubts only a copy that knows of a successor, although the settings name the silent d.

**Fix.** Open.

**Test.** `test_a_recovery_is_refused_while_a_silent_successor_may_have_a_quorum_with_a_silent_member` in `tests/recovery/test_open_orders.py`.
