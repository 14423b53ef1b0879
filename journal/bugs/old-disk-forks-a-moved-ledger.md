# A sole member that returned with its old disk forked the ledger

**Found by:** A model-run test of the replacement of hosts.

**How it showed:** The only host, a, failed, and d took over by a recovery or from a backup. Later a replaced d, with its old data folder still there. It resumed as the only voter,
named version 1 where d had published 3, and published another version 2. After a recovery, d then stopped as its rival.

**Cause:** A replaced machine's log never counted against a sole voter, since the operator has given it up. That is right for d, whose ledger was made after a's was given up. It is wrong for a,
whose data is older than both replacements. The settings look alike in the two cases.

**Fix:** At each start a member notes beside its data how many replacements its settings know of. The data is *outdated* once that count has risen by the number of members, since only then can
other machines have had the whole ledger. Without a quorum, outdated data does not start while a replaced host is silent, votes in another ledger, or denies that this member is the only voter. It
says both ways out. The member that has the ledger treats a sole successor with outdated data as still replaced, and goes on.

| Rejected on reading | Why |
|---|---|
| Counting replaced machines' logs always | d would stop whenever a came back, and a's silence would hold d after each reboot. |
| Noting the edition, or how often the address was replaced | The old disk may return at another address. |
| Noting the list of replaced addresses | It is the same again after a move there and back. |
| Rejoining without asking | d may have founded an empty ledger, and the move back may be meant to reach a's data. |

Data from before 0.6.0 has no note. It counts as outdated once an address has been used again, or if a sole member that has moved twice finds it after a reboot. Otherwise it is taken for current, so that
an upgrade does not wait for hosts that are long gone. Two returns of such data at new addresses are therefore not seen: that of a sole member whose machine has never restarted, and that of most
members of a larger ledger, while the rest are silent.

**Test:** `tests/ledger/test_returns.py` on real members, and `tests/deploy/test_returns.py` for the rules. The one of the unseen return is expected to fail.

**Cost:** One small file, `etcd/replacements`. Undoing a sole member's replacement whose new host is silent needs `--without`. So does starting a successor on a plain copy of the ledger's data, and the first start
of 0.6.0 after a reboot for a sole member that has moved twice.
