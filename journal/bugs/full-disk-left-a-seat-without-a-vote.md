# A full disk on another member left the moved seat without a vote

**Found by** a model-run test of the ledger's hosts and their replacement.

**How it showed.** a's disk was full while its etcd ran on. d removed the vote of b, and stayed `joining` with no cause. When a stopped, so did the rounds.

**Cause.** A promotion needs most members to store the new charter, and nothing tried that before the removal.

**Fix.** The successor [first has them store an edition](../every-order-ends.md), and says who has not. That costs one write and two greetings a move.

**Test.** `test_no_vote_is_removed_while_a_member_that_stays_cannot_store_the_seats` in `tests/ledger/test_moves.py`, and `tests/deploy/test_orders.py`.
