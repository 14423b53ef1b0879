# An orderly reboot beside a dead member

## The problem

With c dead, a reboot of a stopped all rounds until an operator came: a trial saw no receipt for the 72 s that it waited. a may have been rolled back past a write
that only c has, and [nothing that a or b had could tell](silent-voters.md). A kernel update is enough to cause it.

## The idea, and what it lacked

A review proposed that a hand its last log position to b as its machine shuts down, and start with b alone if neither position has changed. It noted that b must drop the note
before any start of a. That holds, with three additions. Each was found by asking how a could run again unknown to b.

| How | What closes it |
|---|---|
| Only a's service restarts. It resumes on its note in memory, with c alone, and is then rolled back to the moment of the hand-over | a first gives up that note. So an ordinary stop must not hand over, or a restart would begin to need b, which weakens a promise. It is a command, which a unit runs only at a shutdown |
| The hand-over waits in the socket of a paused b, and arrives after a has run again | b draws a token, and a saves that beside its log. A late message gives a token that no disk has |
| c returns, sees a as rebooted, and starts in its place as the one member that may be behind | The survey before any third member's start ends the pledge |

Two rules remain from the proposal. The pledge holds only for the first supervisor that asks from a's seat. And it holds only while b's log is unchanged, since a quorum beside which a could resume must include b.
With five seats, two members must give, so that every quorum without a includes one.

A leader that has lost its quorum still logs requests for a second or two, which would end its own pledge. So a waits until the givers have no leader.

## The model

`tests/deploy/member_model.py` has shutdowns and pledges, with the real `Pledge` and the real rules. The tokens are on any disk whose log ends as at the shutdown.

| Scope | States | Result |
|---|---|---|
| Three seats, one entry, any member shuts down | 11,651 | No loss, and with a pledge the two always elect. This one is in the tests |
| Two entries, with a rejoin, two members shut down | 61,097 | No loss |
| The first, with the pledge good for any later supervisor | 1,647 | A loss |
| The first, with the pledge kept when c returns | 6,668 | A loss |
| One leaver, with the pledge kept when b's log moves on | 7,387 | A loss |

The second mutant passed at first, when only the first seat could shut down: ties between equal logs go to the first seat, so c never took its place.
A pledge first listed the absent seats, as the leaver knew them. A random path with a move, on which the model let a newcomer give, showed that the leaver's seats may be old ones.
A newcomer's start would then not have ended the pledge. It now lists the givers.
For the same reason a giver may have lost its seat, and a quorum of five could then include no giver. So only the pledges of the latest seats count. That was found by reading, and has a test of the rule.

Five seats are covered by random paths, together with [moves](moving-seats.md), and by real processes in `tests/ledger/test_pledges.py`.

## Under load

With one host dead, another shut down and booted at once while 2,000 sites uploaded (`benchmarks/zones.py`). Receipts stopped for 10 and 17 s in two runs. The shutdown took 2.7 and 5.4 s,
and the member voted 7.5 s after its boot. Most of that is its two surveys and its looks for a quorum, each of which waits 2 s for the dead host.

## What is left

- A crash is still not told from a rollback. [Replacing the dead host](moving-seats.md) ends that exposure.
- The pledge lives in the giver's process. If that restarts meanwhile, or both reboot at once, they wait as before.
- The unit passes `systemd-analyze verify`, and has not run under systemd. The Helm chart does not use the command.
