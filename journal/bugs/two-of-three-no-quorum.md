# Two sound members of three had no quorum

**Found by:** a model-run test of suspected bugs.

**How it showed:** c was away for over five minutes. Then b failed and c returned. With two hosts up and no disk lost, pushes failed until b
was back.

**Cause:** The leader had taken c's vote. That left two voters that were both needed, and c could rejoin only through them.

**Fix:** A silent member keeps its vote. [No rule gives both this and what the removal gave](../silent-voters.md). `remove_after_s` is still
read, and has no effect.

**Test:** `test_a_member_that_was_long_away_makes_a_quorum_with_either_of_the_others` in `tests/ledger/test_removal.py`. The other tests
there reach a seat without a vote through a rejoin that is cut short.

**Cost:** While one member of three is dead, a reboot of another stops the rounds until the dead one is back or an operator recovers. In
0.7.0 that was so only for five minutes.
