# A sole member that returned with its old disk forked the ledger

**Found by:** A model-run test of the replacement of hosts.

**How it showed:** The only host, a, failed, and d took over by a recovery or from a backup. Later a replaced d, with its old data folder still there. It resumed as the only voter,
named version 1 where d had published 3, and published another version 2. After a recovery, d then stopped as its rival.

**Cause:** A replaced machine's log never counted against a sole voter, since the operator has given it up. That is right for d, whose ledger was made after a's was given up. It is wrong for a,
whose data is older than both replacements. The settings look alike in the two cases.

**Fix:** At each start a member notes beside its data how many replacements its settings know of. The data is *outdated* once that count has risen by the number of members (by one, for a sole voter's log), since only then can
other machines have had the whole ledger. Without a quorum, outdated data does not start while a replaced host is silent, votes in another ledger, or denies that this member is the only voter. It
says both ways out. The member that has the ledger treats a sole successor with outdated data as still replaced, and goes on, but only if both have a readable note and its own is the higher.
In any other case both wait.

A model-run test of the first fix found three mistakes in it:

- It passed over every outdated sole member. The true member is outdated too after an undone replacement, or at its upgrade, and the host that it had replaced then resumed and forked the ledger. Hence the two notes.
- It compared the count with the members in the settings. An old sole disk that returned by `grow-ledger` was not outdated, and stopped the member that served.
- `--without` was refused for a replaced address that now leads to the waiting member. It now asks who answers there, and trusts the cluster's CA without checking the host name, which that certificate lacks.

| Rejected on reading | Why |
|---|---|
| Counting replaced machines' logs always | d would stop whenever a came back, and a's silence would hold d after each reboot. |
| Noting the edition, or how often the address was replaced | The old disk may return at another address. |
| Noting the list of replaced addresses | It is the same again after a move there and back. |
| Passing over data without a note, if the listener's settings retire its address | After a move there and back, the stale host's settings retire the true member's address. |
| Counting a replaced address that leads to a current member as given up | A successor that took over the address would found an empty ledger unasked. |
| Rejoining without asking | d may have founded an empty ledger, and the move back may be meant to reach a's data. |

Data from before 0.6.0 has no note. It counts as outdated once an address has been used again, or if a sole member that has moved twice finds it and its memory does not vouch for it. Otherwise it is taken
for current, so that most upgrades do not wait for hosts that are long gone. 0.5.0 keeps nothing in memory, so its data is never vouched for.

**Still open:**

- Every sole member that has moved twice under 0.5.0 waits at its upgrade, with or without a reboot, until `--without`. It looks like the first host's data at the third address.
- A host that returns with data without a note stops a sole member that serves, until that data is moved away.
- Two returns of such data at new addresses are not seen: that of most members of a larger ledger while the rest are silent, and that of a sole member whose memory vouches for it. Only commits between
  0.5.0 and the note leave the second kind.
- While an old sole disk holds up a growth, the other new member advises `--recover`. The cure is to move that disk's data away.

**Test:** `tests/ledger/test_returns.py` on real members, and `tests/deploy/test_returns.py` for the rules. Those of the wait at the upgrade, the stop and the unseen return are expected to fail.

**Cost:** One small file, `etcd/replacements`. Undoing a sole member's replacement whose new host is silent needs `--without`. So does restarting
a sole member whose growth has not begun, if one of its new members was replaced.
