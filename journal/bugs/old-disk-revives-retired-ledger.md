# One old disk brought a retired ledger back

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** b had no vote and c was paused, and the operator recovered on a and b. a was then rolled back while b was down. a and c
served the retired ledger, and gave a receipt that never counted. A later listing did not name that upload.

**Cause:** b counted toward the retirement, but a member that reboots does not wait for a seat without a vote, so nobody asked b. And any
write to a replaced ledger counted as given up by choice.

**Fix:** Only seats with a vote count, both in the check before anything is changed and in the retirement. [A founding records what it knew
of](returning-node-keeps-silent.md), so later writes are listed as a loss.

**Test:** `test_a_seat_without_a_vote_does_not_help_to_retire_the_ledger` and the one after it, in `tests/ledger/test_removal.py`.

**Cost:** In that state a recovery needs c, or `--lost c`.

**The case that showed it** now stops at its recovery, which is refused. No fix could allow it: a's old disk and c are then exactly what
they were when a rightly started without b.

**Its set-up no longer works,** since it waits for b to lose its vote by silence, which was [withdrawn](../silent-voters.md). A member that dies as it begins to rejoin still has no vote, so
the tests begin from that. The first covers the retirement. A model-run audit found no test of the check before it, and added the second, which fails if that check counts every seat.
It also ran the whole case on three hosts with that set-up. `recover` exited with 3 and named `--lost c`, and the old ledger published the next round once c woke.
