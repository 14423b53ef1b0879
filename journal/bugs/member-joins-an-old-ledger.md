# A present member gave up its data to a ledger from before a move

**Found by:** a model's comparison of moves with fixed seats, on real etcd.

**How it showed:** d and e had replaced b and c. While they were off, a was rolled back, b was emptied, and the three served the old ledger. That is past the promise, and with fixed seats
it ended when a present member reached them. Now the old hosts served on. Worse, d took them for its ledger's quorum, set its own data aside and began to join them.

**Cause:** A recovery gives the ledger a new id, and a move does not. So the old ledger passed for the present one. And a host looked whether it had lost its seat only while its etcd had no leader.

**Fix:** A quorum counts only if its stored charter has every move that the asker knows of. A member stops, with or without a leader, once it hears that it has no seat or that its log is outdated.
That is a log which has missed so many moves that the old hosts make a majority with it, or one that is past them and still has a host without a seat as a voter. It no longer counts as the newest.

With five seats, a log that has missed one move still counts. A member that was paused during a move may be needed to finish it.

**Three faults in that fix,** all seen on real etcd:

- It looked only for retired hosts. A host that lost its seat to a standby of 0.10.0 is not retired, so the two members with old and empty disks served on. Now any host without a seat counts.
- With five seats and one move, four old disks served on after the successor had reached them, since each might only have been paused. Now such a member writes through its own etcd, and stops if the ledger then still lacks the move.
  A log that lacks a move also counts as behind, whatever its term, so those members start no majority again.
- With five seats, one member's charter can lack a move that its log has. If that move was to a retired address, the log looked outdated. Restarted alone, the member stood back, which drops its note in memory,
  and three sound members were then no quorum. Now it stands back only once a majority has answered, of which one knows of the move.

**What remains:** If such a member is running, it may restart its etcd once. It keeps its data and its vote.

**Test:** `test_old_hosts_that_serve_an_old_ledger_stop_once_a_present_member_reaches_them` in `tests/ledger/test_moves.py`, and `test_a_log_that_went_on_with_the_old_host_is_not_the_newest` in `tests/deploy/test_member_rules.py`.
The tests that follow each of them have five seats.
