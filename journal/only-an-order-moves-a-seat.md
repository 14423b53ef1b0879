# Only an order moves a seat

## The problem

In 0.10.0 a [standby](moving-seats.md#with-no-operator) took a silent member's seat with no operator. That put three exceptions into the promises, which fixed seats had not needed:

1. During a move the seat has no vote, so the old host's return makes no quorum.
2. One member and a host that has lost its seat, rolled back together, can lose writes. After a move that nobody ordered, nobody knows to delete snapshots.
3. An emptied member, a reboot and two dead standbys stop the rounds.

No promise may get weaker. So each had to be closed, or shown to be no worse than with fixed seats.

## The promise as a property

The model had checked that no write is lost, and that a sound majority elects when all seats answer. `broken_promise` in `tests/deploy/member_model.py` now tries every set of silent hosts in every state,
and demands a leader wherever the table of failures does. I first ran it on the rules of `54fc1d94`, so that it asks what they gave. Without moves, they and today's rules give the same counts:

| Scope | States | Silences that are survived | Not survived by either |
|---|---|---|---|
| Three seats, three entries | 12,513 | 14,298 | 188 |
| Five seats, one entry | 12,675 | 28,630 | 757 |

In the last column a rebooted member waits for one whose removal not all the others know of yet. So the property counts a vote until they do.
With two standbys, 0.10.0's rules failed 334 further silences in 4,496 random states. With the wait for standbys gone, none does.

## Why no unattended move keeps it

The members are a, b and c, of which c is silent, and d stands by. etcd changes one voter at a time.

| Way | What then stops the rounds |
|---|---|
| Remove c, then promote d | The voters are a and b. c returns and b fails: one host of four is down, and no disk is lost |
| Promote d, then remove c | Three of four are needed. d fails, and a and b, a majority of the members, are no quorum |
| A joint quorum | Nothing during the move, but etcd 3.4 and 3.5 do not offer it |
| Imitate it with three etcd processes a host, moved one at a time | Nothing during the move, by counting votes. It triples each write's syncs for good, and was not built |
| Let a and c found a new ledger by themselves | b and c could do the same. Only c's disk would keep them apart, and one disk may be rolled back |

Even a perfect move gives something up. If a and d can commit, b and c must not, and with fixed seats they could.

The other two exceptions pull against each other. Say that a has rebooted, b is empty, c is sound, and two standbys are silent. Either nothing has moved, and the promise says to go on.
Or the standbys hold two seats and a was rolled back, and it says to wait. The three see the same in both cases. Only somebody who knows of the moves can rule the second out.

## The choice

The unattended move is withdrawn, with `cluster add-standby` and the wait for standbys. [The patch](code/unattended_standbys.patch) puts them back.
The price is that a dead member leaves the cluster one crash from a stop until an operator acts. That takes one command, and an orderly reboot is survived meanwhile.

An ordered move has the same steps, and is no worse than the recovery that it replaces:

| Case | Fixed seats | An ordered move |
|---|---|---|
| No further fault | Rounds stop for the operator's `recover` | Rounds go on |
| Another member fails while the old host has no vote and the new one has none yet | The same `recover` | Rounds wait for that member, or for that `recover`. This is possible for about 0.1 s, or until a successor that died just then is back |
| Two hosts are replaced. Then a is rolled back, b is emptied, c has heard nothing, and the new hosts are off | On real etcd, the old ledger served 20 writes of 40 until a new host reached it | The same, since [a fix](bugs/member-joins-an-old-ledger.md) |

The moment differs in the second row. With fixed seats the old host counted until the operator ran `recover`, and now it counts until the successor has caught up.
In the third row only one disk was rolled back, so the old assumption had left out emptied hosts by mistake. The page now names them.

The model's limit on failed disks is that assumption: a minority of the seats, and of each earlier set of seats. Before, it had one limit for all hosts together, which allowed less.

| Scope, with ordered moves | States | Broken promises |
|---|---|---|
| Three seats: every state of a whole move, with every fault at every step | 819,686 | None |
| Three seats, two moves, orderly shutdowns: random paths | 79,519 | None |
| Five seats, two moves, orderly shutdowns: random paths | 5,792 | None |

The model has no terms and no branches of the log. [That bug](bugs/member-joins-an-old-ledger.md) was found only on real processes.

## Under load

`benchmarks/zones.py`, two runs each, on a machine with a load of about 60 on 32 cores. A healthy round took 33.6 to 36.9 s.

| Fault | Longest gap between receipts, s | The round, s | From its boot to its vote, s |
|---|---|---|---|
| A live host is replaced | 0.9, 0.7 | 44.4, 33.8 | 2.1, 1.7 |
| A lost host is replaced | 2.4, 0.6 | 38.6, 39.2 | 12.9, 12.9 |
| One is dead, and another reboots in order | 17.4, 10.0 | 53.3, 42.5 | 8.5, 7.4 |

The clients' record held in `etcd-moving` with seeds 1 and 2, the first before [the fix](bugs/member-joins-an-old-ledger.md). Its faults are those of before, with an order in place of each standby's wait.

## Standbys that exist

0.10.1 still read their settings and charters, and [0.11.0 does not](every-order-ends.md#standbys-of-0100). One that held a seat kept it, since to hand it back at the upgrade would be a move that nobody ordered. `cluster remove` was the order.
That command no longer names a standby as a successor, because `cluster/` cannot tell whether it has a seat already.
Upgraded members report no silences, so a standby that still runs 0.10.0 does not step in either.
