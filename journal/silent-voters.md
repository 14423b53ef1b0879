# A silent member keeps its vote

## The problem

Two things are wanted of three members a, b and c, after c has been silent for long:

1. If b fails and c returns, a and c go on. That is the promised "2 of 3".
2. If c stays away and a reboots, a and b go on.

0.6.0 had the first. 0.7.0 took c's vote after five minutes, which gave the second and [lost the first](bugs/two-of-three-no-quorum.md).

## Both together lose writes

Take a copy of a's disk while c is silent. Pause b, and let c return. By the first rule a and c confirm a write. Now c dies, a reboots from the copy, and b wakes.
a and b are in the very state of the second rule, so they go on, without the write. Only one disk was rolled back, which the ledger promises to survive.

That disposed of each design that we weighed:

| Option | Why not |
|---|---|
| Remove c, and let a, which has every write and never stopped, take it back alone | It is the first rule. etcd could only do it as a new cluster anyway |
| Keep c's vote, and record in the ledger that it need not be waited for | b and the copy both have that record |
| Allow the second rule only beside a member that never stopped | b never stopped |
| Remove c only if its machine does not even refuse connections | A cut cable looks like a dead machine, so the promise would still fail |
| Keep the removal as an option | It would be a setting that breaks a promise, with its own states to test |

## The choice

The promise states the first, and exempts the second. The first also needs nothing but crashes and cuts. So the removal is withdrawn.

The price is real, and a reboot beside a long-dead member is probably the commoner case: it stopped writes for about 3 s, and now stops them until an operator acts.
But `status` shows the dead member all that time, and starting it on an empty disk ends the risk. With five members, one dead and one rebooted still leave a quorum.

The same argument shows why two rebooted members wait beside a third that has a longer log and cannot run: its last entry may be a write that one of them confirmed and then lost.
