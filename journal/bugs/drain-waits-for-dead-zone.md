# A drain waited for a zone that was down

**Found by:** a model-run test of the store.

**How it showed.** With zones of two, two and one, and the lone node down, a drain never ended and gave no cause.

**Cause.** A third copy might share a zone only if the members' zones were too few, and the dead member's counted.

**Fix.** A copy that moves off a draining node may share a zone if no other takes it. It spreads out when the zone
returns. `status` says when a drain waits for nodes or room.

**Test.** `tests/simulation/test_disks.py`: `test_a_drain_ends_while_a_zone_is_down`; `tests/rounds/test_placement.py`:
`test_a_drain_that_cannot_go_on_says_why`.

**Cost.** None.
