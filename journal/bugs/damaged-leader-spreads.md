# A newcomer copied the leader's flipped bit, and the two outvoted the sound member

**Found by:** a model-run follow-up of other tests' leads.

**How it showed:** A bit flipped in the leader's database, and another host was replaced. All three then held 900 examples for a
receipt of 100, and the version was 0.89 of its update off.

**Cause:** A learner was promoted with no comparison, and a member was content with one equal copy, which could be its own source.

**Fix:** A learner is promoted only if a majority of the voters has its keys. With two voters that differ, the facts' checksums
decide: the learner has the leadership moved to the sound one, and starts again. A damaged member stops only once the others have
a quorum without it. Without a checksum to decide, the learner stays one and says why.

**Test:** `test_a_newcomer_does_not_vote_with_the_damaged_copy_that_the_leader_sent_it` in `tests/ledger/test_waiting.py`.

**Cost:** A rejoin reads all keys once from each voter and from itself.
