# A power cut during the removal of a voter left the others waiting

**Found by:** A model-run test of the members' supervisor, before its release.

**How it showed:** The live member c was replaced by d. All lost power once c's removal was logged, with a later write on its way from the leader. After
the boot two members ran and two logged `it may have forgotten what ... holds` for ever. A failure of the leader's link at that moment did the same.

**Cause:** Until the removal is committed etcd needs three votes of four, but the rules let only one of the three that stay start while it is behind.
If c was the leader, all three were behind it.

**Fix:** None yet. Stop c's member if it was the leader, and otherwise start it.

**Test:** The three tests of a removal in `tests/deploy/test_changes_of_voters.py`.
