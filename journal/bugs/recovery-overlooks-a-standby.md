# A recovery left a ledger serving on a silent member and a standby

**Found by:** a model's reading of how a recovery counts seats.

**How it showed:** A standby s had taken the seat of c. Later `recover --from` reached only c, which had heard nothing, and a, whose disk was empty.
It founded a new ledger without asking for `--lost`, though b and s were a majority of the old one, and could have been serving behind a cut.

**Cause:** It counted a and c as two of the three seats that c remembered.

**Fix:** Unless it has seen the ledger commit a write, it asks for `--lost` if the silent members and standbys could be a majority. It also asks the standbys that
the members know of and its own folder does not.

**Test:** `test_a_recovery_is_refused_while_a_silent_standby_may_have_a_quorum_with_a_silent_member` in `tests/recovery/test_several_hosts.py`.
