# Every repeat of a push met the one full node

**Found by:** a model-run test of the core.

**How it showed:** One node of three had a full disk, behind nginx with its defaults. 5 of 8 pushes in turn gave up with `disk_full`, though two nodes had room.

**Cause:** A repeat that lacks one piece, or only its last request, is three requests. With no other traffic, a balancer that goes round gave the third to the same node each time.

**Fix:** A piece or a last request that a node turns away with `disk_full` or `not_ready` is made once more at once. Those answers come before any effect, so
a refusal after one is still final.

That only made the period four. With two full nodes of four, a second model-run test saw 8 of 8 staged pushes give up, and 4 of 8 small ones, whose period is two. Any fixed
period meets some number of nodes. So before it repeats an attempt that met `disk_full`, a client now also asks for `/live` up to three times, at random.

A later model-run test met the same step with two nodes that were cut off, and answered `not_ready`. Turns are now skipped after any answer that speaks only of its node.
That breaks the step of a small push. It did not mend a staged one: with two cut-off neighbours of four, 3 of 3 gave up on real nodes. Such a node refuses reads too, so a repeat needs three
sound turns in a row, which no place in that ring has. We first guessed that more repeats would only raise the odds. But each takes the next turn, so they walk past any run of unfit nodes that is shorter
than their number. Every request of a staged body, the reads too, now takes up to four turns. `test_a_staged_push_gets_past_two_neighbours_that_are_cut_off` shows it.

**Test:** `test_a_balancer_that_goes_round_does_not_give_every_try_to_a_full_node` in `tests/ops/test_staged_room.py`, and the one after it.

**Cost:** A full node is sent a piece up to four times where it was sent it once, and a waiting site makes about one small request more a second. Other errors of one node, such as a failed disk's, are left to the balancer's look at `/ready`.
