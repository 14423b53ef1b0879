# A successor that was renamed stayed a standby

**Found by** a model-run test of the orders that move a seat.

**How it showed.** A waiting successor got another name at the same address. After its move `status` showed it as "standby, voting", and nodes did not call it.

**Cause.** The charter listed it under both names, and the move took only one off the list.

**Fix.** A host is listed once, by its address, and not at all once it has a seat.

**Test.** `change_orders` in `tests/deploy/test_orders.py`.
