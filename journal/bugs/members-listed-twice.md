# Members at other addresses were listed twice

**Found by** a model-run test of the orders that move a seat.

**How it showed.** Nodes reached the members only through second addresses. `status` listed six, three of them unreachable. 0.10.1 listed three.

**Cause.** Since [an earlier fix](nodes-forgot-present-members.md), a node asks every address that a member tells of, even before any order.

**Fix.** Before the first order it does so only if it reaches the members at their own addresses. After one it must, to find the successor, so it still lists them twice then, as 0.10.1 does. That case is an expected failure.

**Test.** `test_members_that_are_reached_at_other_addresses_are_listed_once` in `tests/recovery/test_orders.py`.
