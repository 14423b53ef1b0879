# Three members of five waited for one that had no vote

**Found by:** a model-run review of fixed seats, by reading.

**How it showed:** One of five had died in a rejoin, after its removal. A power cut then emptied another's disk. The other three were a quorum, and waited for the dead one.

**Cause:** Voters are known by id, and only a member's own log said which id it had. So the emptied member's id could have been the silent one's.

**Fix:** etcd logs each member's address with its id, and the reader now takes it from the log and the snapshot. An id whose seat answers is not silent. The model of the start rules has those addresses too, and finds no lost write.
We once ran it deep enough for a rejoin among five, which has 142,677 states.

**Test:** `test_three_of_five_go_on_without_it_when_a_power_cut_empties_another` in `tests/ledger/test_removal.py`.

**Cost:** None.
