# A restarted node with a fast clock closed the round at once

**Found by:** A model-run test of the core, with wrong clocks.

**How it showed:** A node whose clock was an hour ahead restarted. A round of 20 minutes closed within 9 s, and sites that had
been told 1,200 s were refused.

**Cause:** A node timed the round that it found open by its own time of day, though others had seen that round open and were
timing it rightly. Likewise a node with a slow clock told sites that they had more time than they had.

**Fix:** Only the live node that has run longest believes its time of day, since if it did not see the round open, none did. The
others count from when they first saw it. The time that a site is told is never before the opening plus that count.

A model-run test of that fix found that the first round of a new or restored model still closed early: a node took any round that it began to
tend for one that it had not seen open. It now believes its time of day only for a round that opened before its own start.
It also showed the restarted node closing the round while the other two were paused, so the time of day now counts only while a quorum of nodes is live.

That left the case in which every live node had restarted. Three rules close it, but for the last paragraph below:

- A node that starts asks its peers for their counts, so the steady count outlives a rolling restart, whatever all the clocks say.
- If no node has the whole count, the time of day counts only as far as a quorum of clocks agree. A cluster of one node believes its own.
- Each node notes the opening by its own clock, in `openings.json`. A vote alone was not enough: if the clock that stamped the opening was slow, the two right ones agree on too much.

Not taken: never believing the time of day. Each restart of a cluster of one node would then add up to a whole period to a round
whose deadline the sites had been told. Nor telling sites the steady count alone: a node that was cut off sees a round open late,
and would promise too much with every clock right.

**Test:** `tests/simulation/test_clocks.py`.

**Cost:** If the oldest node is alive but does not close, a round can last up to one period more. So it can if all nodes were down, and no quorum of clocks agrees that its time is over.
Each node writes one small file for each timed round.

**Still open:** If every node is down at once, and meanwhile the clocks of two of them (or of the only one) jump ahead, the round can close early. Every
input is then the same as after an outage of that length, after which it must close. A node with no note of the opening, as after an upgrade or on a new disk, goes by the
ledger's stamp. The version is right, and late sites are told `round_closed`.
