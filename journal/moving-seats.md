# Moving a seat

The move with no operator has since been [withdrawn](only-an-order-moves-a-seat.md).

## The problem

[Seats were fixed](ledger-seats.md), so a host at a new address needed a new ledger. In a trial under load that took five restarts, a refused `recover` and a `recover --from`,
and receipts stopped for 24 s. Until an operator did it, the cluster was one reboot from a stop.

## Why etcd's own change of members is not enough

The old host c may still run, and may never hear that it was removed. If b is rolled back to before the move, b and c are a majority of the seats that they know.
That is one failed disk, which the ledger promises to survive. It happens even beside a healthy quorum, if c reaches b before the leader does.

## The design

The charter is no longer fixed. Its later editions are in the ledger, and each member copies them to its disk. The new host does all the work:

1. It joins as a learner, catches up, and compares its keys with the voters'.
2. It removes the old voter, by the naming that a rejoin uses.
3. It writes the next edition, with its own seat and the log's index at that moment. etcd has one learner at a time, and the write is guarded by that place.
4. It waits until most seats have that edition on disk, and has itself promoted.

The start rules gain one fact. A log that ends before a move's index has missed it, and each missed move counts as one more host that may be behind. With three seats such a member never starts from its data, and rejoins.

| Other way | Why not |
|---|---|
| Promote first, then remove | With four voters and c dead, a failure of the newcomer stops a and b, which were a quorum before |
| Write the edition first, then remove | A write could rest on a and c, of which only one has a seat. The rules count seats |
| Give c's id the new address | The newcomer would be c with an empty disk, while c itself can still vote |
| Infer the seats from the addresses in the log | A move there and back leaves a log that looks current. The index is the fact |
| Keep the standby a learner all the time | A rejoin needs the only place. It would save about ten seconds of five minutes |
| A joint quorum | etcd 3.4 and 3.5 do not offer it |

## With no operator

A standby takes the same steps. It decides on the word of most members that c has been silent for five minutes, since a standby that alone cannot reach c would trade places with it for ever.

[Removing silent voters](silent-voters.md) was withdrawn because c's return no longer made a quorum with a. Here that is so only between steps 2 and 4, and afterwards the newcomer does what c could.
Without a joint quorum that moment cannot be closed: either order of the two changes has a state in which some two of the four hosts suffice under one set of seats and not in etcd. So a cluster has a standby only if its operator
names one, and the manual states the moment. It costs no write. If the newcomer dies in it, c takes the seat back when it returns.

A standby leaves a seat alone if its own zone would then hold a majority. Otherwise a zone that is lost and returns would leave the ledger unable to survive the loss of another.
The old host does not take its seat back from a healthy standby, since that would pass through the same moment for no gain.

## The model

`tests/deploy/member_model.py` gained hosts without a seat, editions on disks, and the steps above. An old host may run and be silent at any decision.

| Scope | States | Result |
|---|---|---|
| Three seats, one standby, three entries: a whole move, with every fault at every step | 883,910, in 13 minutes | No loss. A sound majority always elects |
| The same with a write after the move | stopped at about 900,000 | No loss |
| Random paths without the count of missed moves | 11,937 | A loss |
| Random paths without step 4's wait | 1,101 | A loss |
| Random paths with two moves, twelve entries and [orderly shutdowns](orderly-reboots.md) | 1,058,086 | No loss |
| The same with five seats, two standbys and nine entries, before the last change to pledges | 22,018 | No loss |

Uniformly random paths never finished a move, since faults and plain writes used up the entries. Each path now branches from a calm one.

At first I let the disk of a host without a seat fail at no cost. One move survives that, but with two the model found a loss after 71,382 states: a member and the old host were both rolled back
to a moment at which they were the only two voters. That is two old disks at once among three earlier seats, and the promises already exclude it. An old host's disk now counts as failed until it has heard of every move.

An old host's empty disk is no failure, and random paths found no loss with it. [A search from the end of two moves did](bugs/empty-old-host-hides-moves.md).

The model takes the learner's place for a lock, and does not check that. The argument is in `voters.py`.

## What real processes showed

- A new etcd asks every peer for its version, with no timeout. So it never starts while the old host accepts connections and does not answer, as a stopped process does. The newcomer says so, and goes on once that host is off.
- A power cut of all hosts just after step 2 leaves a and b waiting for c, as they would have before the move, since their logs do not yet mark the removal as committed.
- In [the clients' record](../tests/independent/ledgers/on_etcd.py), a successor never found the quorum once a standby had stepped in, since its settings named only one present member. It now asks the seats of the charter that it hears.
- A recovery counted the old host's data as a voter's, by the code. It no longer does.

## Under load

`benchmarks/zones.py`, with 2,000 sites over 30 s and a standby that waits 8 s. The first runs stopped all receipts for 10.3, 12.4 and 10.3 s, and one for none.
I suspected the disk, and then the learner's catching up. etcd's log showed the leader's removal of the dead member taking 4.5 s, in which it sent nothing. Its write to that member had filled the socket,
and the removal waits for that write's deadline of 5 s while it holds the transport's lock.

Changing the leader alone would not help, since the old one must apply the removal too. So the newcomer changes the leader, waits those 5 s, and looks again before it removes a silent member.

| Fault | Longest gap between receipts, s | Until the newcomer votes, s |
|---|---|---|
| None | 0.6 | |
| A host is lost, and not replaced | 2.1 | |
| A live host is replaced | 0.65, 0.68 | 1.6, 1.9 from its boot |
| A lost host is replaced at once | 0.69 | 13 from its boot |
| A standby steps in | 1.67, 1.42, 1.95, 0.61 | 16 to 20 after its wait |

The benchmark's power cut was also made silent in both directions between the first runs and these. A test fills that socket, and checks that the write has ended before the removal. Most of the newcomer's time goes into calls to the dead host that run out.
From the removal to the promotion took 0.10 s in etcd's log.

## Nodes

A node asks the supervisors for the seats when it sees the charter change, or loses the ledger, and notes new hosts in its data folder. At first it asked only every 10 s, and a test that moved two seats
and killed the third member within that time left a node that knew no voter.
