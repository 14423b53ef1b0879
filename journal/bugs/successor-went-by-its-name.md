# A successor went for a seat that its order did not name

**Found by** a model-run test of the orders that move a seat.

**How it showed.** z was dead, and y's successor waited for it. z's successor got the name y, or was ordered from an earlier copy of `cluster/`. It went for y's seat, so z was never replaced.

**Cause.** The name came before `replaces`, since no two seats have one name. And the ledger ignored an order with the number of the last one, so the successor took any retired seat.

**Fix.** A successor whose predecessor has a seat takes no other. A member that still has its name goes by its address from then on. Two orders with one number both hold.

**Test.** `change_orders` in `tests/deploy/test_orders.py`.
