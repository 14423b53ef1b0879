# Every order ends

## The problem

A model-run test of replacements found no lost write in 28 moves under faults, and about ten ways in which a move never ended, or ended in the wrong seat. The steps of a move were modelled for safety alone.
Three facts were missing: whom a successor replaces, whether the later steps can be taken, and that a retired host is worth less than its successor.

## The rules

| Rule | Ends |
|---|---|
| A successor's settings name its predecessors by address | [The wrong seat](bugs/successor-took-another-seat.md) |
| No vote is removed until most members have just stored an edition of the charter, and no other seat lacks one | [A seat without a vote beside a full disk](bugs/full-disk-left-a-seat-without-a-vote.md) |
| For the one learner's place, a member that stays outranks a successor, and that a retired host [while its etcd runs](bugs/waiting-successor-kept-a-member-out.md) | [A broken old host](bugs/broken-host-kept-its-successor-out.md) |
| A leader that cannot reach a successor hands over, once | [A successor behind a firewall](bugs/successor-cut-off-from-the-leader.md) |
| A leader hands over to let its own successor in | [A firewall that is closed one way](bugs/successor-could-not-call-the-leader.md) |
| Supervisors and nodes follow every charter that they are told of | [Successors](bugs/successors-of-all-members-waited.md) and [nodes](bugs/nodes-forgot-present-members.md) that knew no member |
| Hosts are compared by address | [`--lost`](bugs/paused-members-passed-as-lost.md), [a new name](bugs/new-name-at-the-old-address.md), [a freed one](bugs/successor-went-by-its-name.md) and [a second one](bugs/renamed-successor-stayed-a-standby.md) |

## What we weighed

- **How to learn that a member can write.** A new call for a trial write would fail at members of 0.10.x. So the successor raises the charter's edition and greets the members, which is the very write that the promotion needs.
  A member that fails stays an edition behind, and any survey shows that. So the successor gives the learner's place back, and the full host's own successor can have it.
- **Whether a successor may take another seat that has no vote.** That would restore the third voter sooner. But `status` would show it as voting, which is the operator's sign to switch off a host that still has a seat. It waits, and names the seat.
- **Which leader hands over.** We first let every retired leader hand over to a member that stays. The model showed that none stays when all are replaced. The rule now goes by the cut link itself.
  It acts once for each learner, since a dead successor looks the same.

## The model

`tests/deploy/order_model.py` runs the real `Voters` and `seat_to_take` against a list of members and two keys, and switches hosts at random at every call. It has up to three orders on three or five seats.
Hosts are off, emptied, full, unable to start etcd, or cut off. Each order must end in its own seat if only replaced hosts fail. Otherwise it must cost no vote, give a cause, and end once the fault does.
Its first 150 seeds found two faults in the new rules: the one above, and an old id that had given up its address and was not counted as its seat's vote. After that, 800 seeds of each story ended. With any of four rules left out, it fails.

A second test on real processes then found seven bugs. The model had missed those of the moves because its cuts went both ways, its names were addresses, and no fault began during a move.
It now has firewalls that are closed one way or for etcd alone, names and orders that change, and a learner that was left behind. It has no recovery and no nodes.

## What remains

A disk that fills, or a link that breaks, between the trial and the promotion still leaves the seat without a vote. `status` then names the member that the promotion waits for.

## Standbys of 0.10.0

What read their settings and kept their folders in `cluster/` is deleted. A member ignores `[standbys]` in its file. A standby's own host, and a `cluster` command on a folder that has one, say to remove it with 0.10.1 first.
The start rules still count a host that lost its seat to a standby, since old disks may hold such a charter.
