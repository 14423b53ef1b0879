# A power cut during the removal of a voter left the others waiting

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The live member c was replaced by d. All lost power once c's removal was logged, with a later write on its way from the leader. After
the boot two members ran and two logged `it may have forgotten what ... holds` for ever. A failure of the leader's link at that moment did the same.

**Cause:** Until the removal is committed etcd needs three votes of four, but the rules let only one of the three that stay start while it is behind.
If c was the leader, all three were behind it.

**Fix:** When all that stay answer, and are three or five, logs are compared with the newest of theirs. An entry after the removal is committed only once
most of them have it, so one that the leaver alone has was never acknowledged. With one, two or four that stay, the leaver's log still counts.

**Still open:** The leaver is off or knows its removal as committed, and two of the three that stay are behind the third. They wait until the leaver is
started, if it can still run, or for `--recover` on the newest. Counting the two among four voters only was rejected on reading: a running etcd does not
flush its commit mark at once, so it may already count among three while its log says four.

**Test:** The tests of a removal in `tests/deploy/test_changes_of_voters.py`. The one whose leaver stays off is expected to fail.

**Cost:** The leaver's log no longer guards against a rollback of most disks to the moment of its removal.
