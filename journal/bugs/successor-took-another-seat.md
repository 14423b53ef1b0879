# A successor took another member's seat

**Found by** a model-run test of the ledger's hosts and their replacement.

**How it showed.** With e ordered for b and d for c, d took the seat of b. The operator then switched c off, as the manual says, and one more stop ended the quorum.

**Cause.** The settings listed only who was retired.

**Fix.** A successor's `ledger.toml` has `replaces`, with its predecessor and those before it. Only a folder that 0.10.1 wrote, or one whose predecessors have no seat, takes any retired seat. It costs that a successor must run this release.

**Test.** `test_each_of_two_successors_takes_the_seat_that_its_order_names` in `tests/ledger/test_moves.py`, and `tests/deploy/test_orders.py`.
