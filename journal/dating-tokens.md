# Whose clock dates a token

## The problem

Expiry is the one rule that needs the time of day, since it must hold across restarts of every node and across a restore. It went by the clock of whichever node took
the request. Model-run tests of links showed three faults with one wrong clock of three: a fast node refused 5 to 7 of 20 pulls with a new token, a slow node renewed
a token that had expired ten days before, and a lifetime that was set through a slow node expired every token at once.

## Options

They were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The client asks another node after `unauthorized` | Mends only the fast node, and not for curl |
| A time in the ledger that only rises | One fast clock raises it for good |
| Count seconds on steady clocks, as a round's age does | No time passes in an outage or between a snapshot and its restore, so expired tokens come back |
| Each node posts its time with its lease | A write for each node every few seconds, for a policy that is off by default |
| Ask the live nodes when it is needed, and take the median | Chosen |

## The design

`Clock.read` asks all live peers, and stops once a majority agree within a minute, so a paused node costs nothing. Callers share a reading for a second.
Models without a lifetime never ask, except for the list of sites.

An even split gives two medians. A token is then taken if it is valid by the later, refused if it has expired by the earlier, and otherwise the answer is
`unavailable`. A renewal is dated by the earlier, and [runs from the later](bugs/split-clocks-renew-no-token.md). A new token or lifetime waits for agreement, since a date that is too early would lock sites out.

## Cost

One small call to each peer a second, at most. A node that reaches no storage quorum no longer serves downloads to tokens that can expire.
A majority of wrong clocks still decides.
