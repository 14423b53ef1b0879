# A review of fixed seats

I did not write [fixed seats](ledger-seats.md). I read the code, ran the earlier faults against it, and then harmed real processes. The start rules held.
Every bug lay around them: in founding, in retiring, and in the supervisor's own small files.

## What broke

| Fault | What happened | Now | Test, in `tests/ledger/` |
|---|---|---|---|
| A sole member dies, is replaced, and returns | It ran its old ledger for good. No member had learned that ledger's id, so no charter replaced it. | A charter records how often the seats had changed, and the later one ends the earlier. | `test_returns` |
| `cluster found` on its successor meanwhile | It founded an empty ledger. | Replaced hosts that could hold a majority must answer. | `test_returns` |
| `cluster found` on several hosts at once | The commands failed. By the code, one could take another's work for a cut, and retire it. | The first seat's supervisor runs them in turn. | `test_founding` |
| A founding pauses before its last seat | That seat joined by itself and then refused the order, which failed the recovery. | It accepts its own charter. | `test_founding` |
| A host that 0.6.0 replaced returns upgraded | It added itself to the ledger, and once took the place of a member that was rejoining. | A rejoin needs a voter whose charter has the seat. | `test_older_data` |
| One member of a working ledger has a flipped bit | A recovery read whichever answered first, and then listed no candidate. | It reads the next voter. | `test_waiting` |
| The mark of a retirement is damaged | The supervisor exited at every start. | The file's name is enough. | `test_returns` |
| The disk takes no such mark | By the code, the old ledger started again. | It is retired in memory first. | `test_returns` |
| A charter has a flipped bit | The member voted under another ledger's id, so its log would not count after a power cut. | A checksum, and a rejoin. | `test_waiting` |

For the first, I also considered retiring any host that the successor's settings list as replaced. After a move there and back, each would retire the other.
The charter as a key in the ledger would reach a recovery through the nodes' notes, but not through a backup.

For the host that 0.6.0 replaced, I first refused a quorum that had a voter on an unknown address. That failed at once, because the voter was just then rejoining.

## The earlier faults

Each script ran with `cluster found` added, and with `exactmerge recover` in place of `--recover` or `--without`, or after a change of seats.

| Fault | Verdict |
|---|---|
| `flipped_bit_in_member`, `founder_rolled_back`, `growth_then_restart`, `member_stops_applying`, `recover_repeated`, `replace_costs_quorum`, `rotate_half_done`, `stalled_member_disk`, `stalled_member_keeps_token`, `third_member_silent`, `up_on_full_disk`, `full_member_gives_up_its_vote`, `one_member_disk_stalls`, `pair_cut_from_peers`, `restart_during_rejoin`, `five_members_one_absent`, `old_machine_evicts_replacement` | Right by its script. |
| `one_link_cut_and_rollback` | Right by its script. `test_waiting` now has it with the sound member unable to win the race, and `test_member_rules` has logs of different terms. |
| `rolled_back_past_recovery` | Right by its script, once that confirms the sites after the recovery. |
| `failed_rejoins_delete_data` | The script's member no longer begins a rejoin on a full disk. Right once it is rolled back to an earlier member id, which forces one. |
| `damaged_leader_spreads` | It once found no candidate, as above. Right since that was mended. |
| `sole_member_replaced` | It found that `recover --dir` took the replaced host's folder for the present seats. Right since that was mended. |
| `returning_member_forks` | No node refuses any more, since the operator has chosen the shorter history. With that wait left out it is right: the returning member retires its data. |
| `loss_goes_unnoticed` | Not right by its script, which wants the returning node to refuse the history that the operator chose without it. The node now joins, and the upload that only it had does not count. The members do wait until that choice. The recovery said that nothing was lost; it now warns, and locks the sites. |

The removed tests had lost some faults that still apply, and these have tests again: a member that runs on through a recovery, a sole member's unreachable predecessor and its
return (both were broken), a missing `etcdctl`, the voters as read from a snapshot and later changes, and starts in any order. That etcd rejects a promotion after a removal
is no longer checked against etcd itself, since that took forged records. The tests of whole clusters only gained the new commands.

## Storms

Each member had its own network namespace and disk, and lost its vote after 4 s. A client wrote throughout. An episode was three to six of these: a kill, a reboot of one or all,
a pause, a one-way cut of one or all ports, a full, emptied, rolled-back or damaged disk, `cluster found`, and a crash at a step of a rejoin. The last three runs also killed
recoveries at random moments. After each episode, every member had every confirmed write, and a round was published.

| Seats | etcd | Episodes | Confirmed writes | Needed `exactmerge recover` |
|---|---|---|---|---|
| 3 | 3.4.23 | 36 | 3,171 | never |
| 5 | 3.4.23 | 37 | 4,122 | never |
| 1 | 3.4.23 | 11 | 458 | 7 times, each after harm to its only disk |
| 3 | 3.4.23 | 15 | 999 | 3 times, each after a killed recovery |
| 5 | 3.5.16 | 17 | 1,885 | once, after a killed recovery |

## Why a sole member still listens

A host whose disk is from before a growth is, bit for bit, the cluster as it then was. If it reaches nobody, it cannot tell that from a reboot. So either every reboot of a sole member
waits for an operator, or this host starts. Ids and guards do not help, because its node's witness went back too. The promises now state this as an assumption.

| Rolled back whole, with no current member in reach | Result |
|---|---|
| The founder, to when it was the only host; the others boot 3 s later; no listening | It served version 1 after version 3, and gave a receipt for an upload that never counted. |
| The same, with 5 s of listening | It served nothing, and rejoined. |
| The founder, to when there were three nodes and one member | It served version 1. It accepted no upload, since no other node was on its ledger. |

So the delay stays. It never starts a member that the rules hold back. From three seats to five, all three old hosts must have forgotten or missed the growth, which is more than the two
failures that five survive.

## What is left

- With one of five removed and unreachable, and another's disk emptied during a power cut, the other three wait for the removed one. They cannot tell whose id is missing. I found this by reading.
- A member that must rejoin waits until one other voter has been upgraded from 0.6.0.
- The package grew by about 80 lines. I found nothing to cut that no fault needs.
