# One old disk brought a retired ledger back

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** b had no vote and c was paused, and the operator recovered on a and b. a was then rolled back while b was down. a and c
served the retired ledger, and gave a receipt that never counted. A later listing did not name that upload.

**Cause:** b counted toward the retirement, but a member that reboots does not wait for a seat without a vote, so nobody asked b. And any
write to a replaced ledger counted as given up by choice.

**Fix:** Only seats with a vote count, both in the check before anything is changed and in the retirement. [A founding records what it knew
of](returning-node-keeps-silent.md), so later writes are listed as a loss.

**Test:** `test_a_seat_without_a_vote_does_not_help_to_retire_the_ledger` in `tests/ledger/test_removal.py`.

**Cost:** In that state a recovery needs c, or `--lost c`.

**The case that showed it** now stops at its recovery, which is refused. No fix could allow it: a's old disk and c are then exactly what
they were when a rightly started without b.
