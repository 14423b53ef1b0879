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

Not taken: never believing the time of day. Each restart of a cluster of one node would then add up to a whole period to a round
whose deadline the sites had been told. Nor telling sites the steady count alone: a node that was cut off sees a round open late,
and would promise too much with every clock right.

**Test:** `tests/simulation/test_clocks.py`.

**Cost:** If the oldest node is alive but does not close, a round can last up to one period more.

**Still open:** If every node that saw the round open has since restarted, or is dead or away beside a quorum of others, a wrong clock can still close it early. The version is right, and late sites are told
`round_closed`. For one node nothing else can tell the time that has passed. A vote of several nodes' clocks was not tried.
