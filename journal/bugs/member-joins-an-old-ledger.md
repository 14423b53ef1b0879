# A present member gave up its data to a ledger from before a move

**Found by:** a model's comparison of moves with fixed seats, on real etcd.

**How it showed:** d and e had replaced b and c. While they were off, a was rolled back, b was emptied, and the three served the old ledger. That is past the promise, and with fixed seats
it ended when a present member reached them. Now the old hosts served on. Worse, d took them for its ledger's quorum, set its own data aside and began to join them.

**Cause:** A recovery gives the ledger a new id, and a move does not. So the old ledger passed for the present one. And a host looked whether it had lost its seat only while its etcd had no leader.

**Fix:** A quorum counts only if its stored charter has every move that the asker knows of. A member stops, with or without a leader, once it hears that it has no seat or that its log is outdated.
That is a log which has missed so many moves that the old hosts make a majority with it, or one that is past them and still has a retired host as a voter. It no longer counts as the newest.

With five seats, a log that has missed one move still counts. A member that was paused during a move may be needed to finish it.

**What remains:** With five seats, a member can take its sound log for outdated if a retired address gets a seat again, and it has heard of neither the order nor the move. It then rejoins.

**Test:** `test_old_hosts_that_serve_an_old_ledger_stop_once_a_present_member_reaches_them` in `tests/ledger/test_moves.py`, and `test_a_log_that_went_on_with_the_old_host_is_not_the_newest` in `tests/deploy/test_member_rules.py`.
