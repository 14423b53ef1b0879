# A power cut during the removal of a voter left the others waiting

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The live member c was replaced by d. All lost power once c's removal was logged, with a later write on its way from the leader. After
the boot two members ran and two logged `it may have forgotten what ... holds` for ever. A failure of the leader's link at that moment did the same.

**Cause:** Until the removal is committed etcd needs three votes of four, but the rules let only one of the three that stay start while it is behind.
If c was the leader, all three were behind it.

**Fix:** When all that stay answer, and are three or five, logs are compared with the newest of theirs. An entry after the removal is committed only once
most of them have it, so one that the leaver alone has was never acknowledged. With one, two or four that stay, the leaver's log still counts.

That left the case in which the leaver stays off, and two of the three that stay are behind the third. Now the supervisors apply Raft's own rule. If three of the four logs have
the removal, end in one term and have heard of no later one, it is committed. A voter then moves its commit mark to that entry, and no further, so that etcd counts among
three. One whose etcd already runs restarts it for that, after two looks without a leader.

| Rejected on reading | Why |
|---|---|
| Letting both that are behind start, as two of four | A running etcd does not flush its mark at once, so it may count among three while its log says four. And the silent leaver may give them a third vote. |
| Taking two logs of four as proof | Every majority has one of the two, but only until that one is rolled back. Writes that the two then made among three voters would be lost by one fault. |

**Still open:** Only two of the three that stay have the removal, their logs differ, and the leaver is off. Call the member without it b. Either b never got it, or b confirmed it
and later writes and was rolled back, while the leaver runs out of the supervisors' reach. All that answer have the same logs in both cases, and in the second b's start lets
three elect a leader without those writes. Only copying entries between stopped members would avoid that. So b waits, and says to start the leaver or to recover from the newest.

**Test:** `tests/ledger/test_removals.py` on real members, with both ways out, and the tests of a removal in `tests/deploy/test_changes_of_voters.py`. The one of the open case is expected to fail.

**Cost:** The leaver's log no longer guards against a rollback of most disks to the moment of its removal.
