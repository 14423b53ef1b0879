# The ledger's members and recoveries under load

## The problem

In 0.7.0 the members' start rules, the ledger's history and its recovery were all replaced. Their own tests aim one fault at one moment.
Nothing had recorded real clients through those faults. The independent check had no removal, no five seats, no SQLite and no recovery under load.
Its power cuts were no longer whole either: all hosts shared one `/dev/shm`, so a member's note outlived a reboot.

## What is promised

- Any number of crashed, paused or unreachable nodes and members loses nothing.
- Neither does one emptied or rolled-back disk of a node at a time, nor those of 1 member of 3, or 2 of 5. The exception of 0.5.0 for a laggard is gone.
- A member loses its vote after five minutes away, the others can then reboot without it, and it rejoins by itself.
- Nodes refuse a ledger that is behind them. `recover` stops the old ledger first, deletes nothing, can be repeated, and locks the sites out if a revocation may be lost.
- A backup only adds snapshots, and a restore keeps hashes, tokens and the open round.

Three things are weaker than in the manual of 0.5.0.

| Then | Now |
|---|---|
| Rounds go on with any majority of the members. | A majority that needs a rebooted member waits for every voter. So a death and a reboot within five minutes stop the rounds until the dead host returns, or an operator acts. |
| The loss of 1 of 3 or 2 of 5 is survived, also after growth. | It also assumes that most of the earlier hosts do not start from disks of before a change of seats, out of the current members' reach. |
| A backup's run replaces damaged blobs. | It does so only after `snapshot verify` has found them. |

That growth pauses the rounds, and that a backup from a rival history is kept and not refused, are parts of the new design.

## How

`tests/independent/ledgers/` has each fault as a method, with the load and the float64 judge of the `plain` model. Each host has its own `/dev/shm`, which a
power cut empties. A disk is rolled back as an image, so that no inode or time gives it away. Most faults strike in the thread of a client that has just had its answer.
The judge excuses no loss for a recovery. Where most members are lost the nodes keep running, so they know every write that they confirmed.

As a control, every disk was rolled back by a moment. The judge named the 2 uploads of that moment as lost, and none of the other 302.

## What it found

No acknowledged upload was lost, and no answer was wrong.

- **`--ledger-host a` ignored the `data=` and `zone=` of the node on `a`.** The member's data lay in the settings folder. So the first run "emptied" and
  "rolled back" members whose data was never on those disks, and passed, until a fault could not find the folder. A member now takes both from its node.
- **A removal could go unlogged.** Under a one-way partition no member logged one in 75 s. At the time when it was due, etcd logged cancelled calls and the ledger stalled for 3 s.
  The call has 2 s, and a removal that lands later is never looked at again. That cause is inferred: the run did not list the members, and five more tries did not repeat it.
  The leader now logs when it names the member, and the check asks etcd for the list and demands the log line too.

## Wrong guesses

- The first judgement called all 827 uploads lost. Receipts had gained the field `unverified`, and the recorder had not.
- With two whole hosts of five cut off just after a publish, rounds stopped. Those two had both copies of one piece, and `status` said so. The manual promises
  rounds only with a live copy of each blob, so the fault was past the promise. It now cuts off the second laggard's member and leaves its node.
  Safety is promised all the same, so the whole cut came back as `*_beside_hosts_cut_off`. In one run of both, rounds stopped once until it healed, and none of 303 uploads was lost.
- A prune refused, since two kept ledgers could not be read. They were just those that a rollback had copied without a sync, and they broke at the next power cut. With a sync, a shorter run of those faults passed.
  The judge of the run that had stopped called its last round's two uploads lost. A node's log showed that round published just afterwards.
- Four runs slowed at the same second, and three found no round in 90 s. `vmstat` showed that the hypervisor was taking 93% of the processors' time. In the one whose record was read,
  the members had resumed, one export took 48 s, and the round was waiting for uploads. The same seeds were run again once the processors were back, and passed.

## Runs

[Fault runs](fault-runs.md) has the six main runs, with seeds 21 to 26 on commit `4aba7e6`: 60 scenarios, 530 versions and 5,030 acknowledged uploads, with no promise broken.
The ledger's watch then stopped asking for fragments, and three scenarios passed again on `7c8aa85`. These runs came earlier on the same day.

| Run | Result |
|---|---|
| 300 new seeds of the simulator, from 731000 | 1,628 versions and 4,159 acknowledged uploads; no seed failed |
| `schedules --admins`, seeds 7100 and 7101 | 114 faults; no promise broken |
| A third recorder, with lossy proxies and three admins, on etcd and on SQLite | 66 faults, 152 versions, 548 counted uploads. Its one objection was that a close after a rollback is refused, as is now intended |
| `governed`, `walk` and `outbox`, with whole reboots | passed |
| A member dead for the real five minutes, on etcd 3.4 | It lost its vote after 310 s. Two versions then came 12 s after a reboot of one other host, and 10 s after one of both |

Later, six sites pushed on SQLite through four recoveries from a copy and four restores. Of 261 receipts, 72 were given up, each from between a copy and the return to it.
None counted twice, and none was given while the sites were locked. The merged weights were not recomputed.

Not tried under load: a crowd large enough to be told `busy` while the ledger fails.
