# A successor that waited for a member kept it from rejoining

**Found by** a model-run test of the orders that move a seat.

**How it showed.** Two moves were ordered. The first successor lost power as it caught up, and the other old host returned with an empty disk. After 120 s that seat had no vote, and the move had not begun.

**Cause.** For the learner's place, `Voters._keeps_place` ranked a successor above a retired member, even if it ran no etcd. The successor waited for that member, and did not give the place back. The rank came with [an earlier fix](broken-host-kept-its-successor-out.md).

**Fix.** A successor keeps the place only while its etcd runs. One that runs gives it back by itself.

**Test.** `test_a_member_rejoins_though_the_successor_of_another_has_left_its_learner_behind` in `tests/recovery/test_orders.py`, and `leave_a_learner_behind` in `tests/deploy/test_orders.py`.
