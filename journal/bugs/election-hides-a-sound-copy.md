# During an election, a working ledger was read from its damaged member

**Found by:** a model, as it freed [six tests](../races.md#the-six-tests-meet-elections-again) from their steady leader.

**How it showed:** With the leader paused just before, reading a damaged follower's ledger gave the damaged fact, though the others had a sound one.
The checksum keeps such a fact out of a recovery. But by reading, `recover` would then have listed none of the working ledger's members.

**Cause:** One write that failed within 2 s was taken for a ledger without a quorum.

**Fix:** If a running member's own copy is damaged, the read waits up to 10 s for a quorum.

**Test:** `test_a_working_ledger_is_read_whole_from_a_damaged_member_during_an_election` in `tests/ledger/test_waiting.py`.

**Cost:** Those 10 s in each survey, where such a member has no quorum.
