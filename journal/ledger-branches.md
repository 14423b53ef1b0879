# Two ledgers after a recovery

`--recover` makes a second ledger, and members that were dead or cut off keep the first. Three rules have been tried for when they meet.

| Rule | What it lost |
|---|---|
| The larger one wins (0.5.0) | [Returning hosts undid a recovery](bugs/recovery-undone-by-returning-hosts.md) |
| The recovered one wins | [A recovery that was given up displaced the live ledger](bugs/abandoned-recovery-displaces-live-ledger.md) |
| One gives way only if it has nothing to lose, or most seats have left it (chosen) | Nothing so far. It can need an operator |

No rule can always choose. The old members hold the same logs whether they took their last writes before the recovery, and the operator gave those up, or
after it, and the operator gave the recovery up. Only clocks would tell.

## What has a log to lose?

| Evidence | Verdict |
|---|---|
| Its position, or etcd's revision | Elections, leases and heartbeats move them, so every ledger that has run would have something |
| A digest of the keys | A stopped member cannot be asked, and its database lags behind its log |
| Annulling the mark when the others go on without that member | They may never have heard of the recovery, and they can go on without any word |
| The last entry in the log that names a fact's key (chosen) | Can be read from a stopped member, by a search for the key's bytes that no release of etcd affects |

It errs only towards waiting: a guard counts, so does a write that failed or was never committed, and so does a snapshot, which etcd makes every 10,000 entries.

## The operator's word

It is step 2 of the recovery, which moves the data of the ledger that is given up. A new option would have said the same thing, and would have had to
reach members that are dead.

Once most seats hold the recovered ledger, the old one can never elect again, so its last logs give way. That lets a disk that was rolled back past
the recovery rejoin by itself. Blank seats count towards that only while the recovered ledger is serving. Otherwise a recovery that was given up
would win as soon as one of the live members lost its disk.

Two ledgers may both come from recoveries and not name each other, as after a second one from a snapshot. Letting the one with most seats win was
rejected: two dead hosts of three would return and undo the later recovery. One gives way only if most of its own voters have gone over to the other,
which a ledger of one or two voters never has. That takes an operator, or the rollback of most disks. Beside a ledger that was founded anew, the last
log of a recovered one is kept all the same, but does not keep the others from starting.

## On real members

A random run made 65 episodes with three or five members. One was recovered, sometimes from a log that lagged. Either ledger, both or neither then
took a write, and they met while one or neither ran, after kills or reboots. No write left the members' live data. The 40 episodes in which nothing was at
stake on one side healed by themselves. The other 25 healed once either side's data was moved away. In those both sides had writes, or the old
members had one and came back beside a recovered ledger that was serving.

## Marks

Each member copies the marks of the others of its ledger. At first only the recovered member had them, and they went with its disk.

A snapshot does not say which ledger it is of. Its recovery therefore covers no old log, and never gives way by itself.
