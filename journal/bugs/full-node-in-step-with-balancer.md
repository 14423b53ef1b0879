# Every repeat of a push met the one full node

**Found by:** a model-run test of the core.

**How it showed:** One node of three had a full disk, behind nginx with its defaults. 5 of 8 pushes in turn gave up with `disk_full`, though two nodes had room.

**Cause:** A repeat that lacks one piece, or only its last request, is three requests. With no other traffic, a balancer that goes round gave the third to the same node each time.

**Fix:** A piece or a last request that a node turns away with `disk_full`, `not_ready` or `behind` is made once more at once. Those answers come before any effect, so
a refusal after one is still final. An extra request in every other repeat was the other option, but a node that turns all requests away would have turned that away too.

**Test:** `test_a_balancer_that_goes_round_does_not_give_every_try_to_a_full_node` in `tests/ops/test_staged_room.py`.

**Cost:** A full node is sent a piece twice where it was sent it once. Other errors of one node, such as a failed disk's, are left to the balancer's look at `/ready`.
