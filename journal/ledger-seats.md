# Fixed seats

Up to 0.6.0 a ledger could grow, move to new addresses and be recovered in place, all under the supervisors' own control. That took 2,463 lines,
and 50 files in `bugs/` cite their tests. Each start had to infer from the logs which voters there had been, and which of two ledgers was the
true one. The supervisor also appended records to etcd's log. And one dead member with one reboot stopped all rounds until an operator came.

## One fact in place of the inference

A ledger now gets a charter when it is founded: an id, its seats, and the ids of the ledgers that it replaces. Each member keeps it with its data.

The rules became small through one observation. If at most one seat is without a vote, every quorum is a majority of the *seats*: 2 of 3 or of 2,
and 3 of 5 or of 4. So the rules count seats, and no longer every set of voters that some log may believe in.

Two things were needed to keep that true:

| Problem | Options | Choice |
|---|---|---|
| etcd has no conditional removal. Two members that rejoin at once both see five voters, and leave three. | A lock with a lease fails if its holder is paused. | A guarded write first names the leaver in a key. Ids are never used twice, so a late removal is harmless. |
| One of five is removed, and another loses its disk. Its old id holds its address. | Removing it leaves three voters. Waiting leaves the ledger one failure from its end. | The old id is moved to an address where no etcd listens, and is removed once its successor votes. |

## The model

`tests/deploy/member_model.py` visits every state that three members reach within four entries, and five within one, with the real rules deciding
under every choice of who is silent. It has reboots, rollbacks, emptied disks, removals, and each step of a rejoin. Three members with four entries
have about 35,000 states. Five with two entries were not finished in a minute, so a rejoin among five is tested only on real processes.

It found a loss in my first rules at its first run. I let a member that is behind start beside a silent seat if its own log did not count that seat
as a voter. But c can be removed, rejoin, and be removed again. If a is then rolled back to c's first absence, its voters look right, and it still
gives its vote to c's second id. A member must now know of every removal that the newest log knows of.

The model has no terms, and a change of voters takes effect when it is committed. etcd applies one a moment later. A write in that moment
could rest on a member that was just promoted or removed, and be lost if its other holder is then rolled back. So a seat counts as failed
from its removal until its log shows its promotion as committed.

## Reading a member's data without writing to its log

After a kill, the last acknowledged writes are only in the log, past its commit mark.

| Way | Result |
|---|---|
| `--force-new-cluster` on a copy | It cuts the log at the mark, and [lost the last write](ledger-rejoin.md#recovering-from-one-member) in three tries of three. |
| The same, after appending a mark (0.6.0) | It keeps the write, but forges etcd's records, and for a learner its id too. |
| The same, and then the dropped requests again through the API (built first) | It kept every write. But etcd did not run from a learner's copy, and the copy calls the real peers under a real member's id. |
| `etcdctl snapshot restore` of the database, and then the later requests through the API (chosen) | It keeps every write with its revision, also from a learner, and knows no peer. |

The last way must know how far the database goes. No tool tells that, so 25 lines read it from the file. With the log's reader, that is
why a minor release of etcd is refused until it has been tested.

## Founding

A token in each host's folder, used up at the first start, would have kept the first start free of any command. But an operator who sets the hosts
up again after a disaster copies that folder again. So founding is a command. The order to found lives only in the supervisor's memory, and a repeat draws
a new id, so no disk can be rolled back to a state that founds.

## Removing a dead member

This was [withdrawn](silent-voters.md) after 0.7.0.

The time is five minutes. A shorter one would cost a rejoin after each slow reboot. There is also a price: with c removed, the loss of b's disk
needs an operator even if c returns, where a and c could have elected. Nothing is lost then, since a has every write.

With one of three removed and TLS, writes stopped for 2.9 to 3.7 s when another rebooted (six tries), and for 1.8 to 4.0 s when both did (three).
0.6.0 waited for an operator. A reboot here is a kill that also clears the note in memory, on a machine with a load of about 30 on 32 cores.

`code/ledger_storm.py` lets members lag, lose their vote, reboot, and be emptied or rolled back under writes, often with more kills during the restart.
After every episode each member had every acknowledged write, with no operator.

| Members | etcd | Episodes | Removals by the leader | Slowest healing |
|---|---|---|---|---|
| 3 | 3.4.23 | 66 | 8 | 5.5 s |
| 3 | 3.5.16 | 72 | 9 | 8.7 s |
| 5 | 3.4.23 | 59 | 13 | 9.8 s |

## What is left

- Hosts that are rolled back, with their settings, to before a ledger moved have no trace of its retirement. [A review](ledger-seats-review.md) says why that stays.
- The aim was half the lines. The package has about 2,000: the rules and the choice between ledgers fell from 650 to 190, but founding, retiring and reading
  for the operator's command are new, and the log's reader, the comparison of keys and the care of full disks were all still needed.

## Where the earlier tests' faults went

Names are in `tests/ledger/`, and "the model" is `tests/deploy/test_member_rules.py`. Tests of `test_rejoin.py` and `test_waiting.py` that used no withdrawn option stay as they were.

| Fault, and where it was | Now |
|---|---|
| Who forgot, is silent, rebooted or running (`test_member_rules`); a forgotten change of voters; a power cut after a promotion or during a removal (`test_changes_of_voters`, `test_removals`) | the model; `test_removal`: a power cut during its rejoin, rolled back to before the removal |
| The removal of a live member or leader, and an only member's hand-over, cut short (`test_changes_of_voters`, `test_waiting`) | Neither happens any more. `test_founding`: a sole member that has moved, killed at each step |
| `--without`, and the return of that member (`test_rejoin`, `test_waiting`) | `test_founding`: a rebooted majority goes on |
| `--recover` under writes, after a kill, with a torn record, from a learner, from a snapshot, cut short or repeated (`test_rejoin`, `test_growth`, `test_branches`) | `test_founding`, under the same words |
| `--recover` from damaged data | `test_founding`: a damaged database; `test_waiting`: such a database, a blank sector |
| A recovery that was given up, and two ledgers that meet (`test_branches`, `test_member_branches`, `test_abandoned_recovery`) | `test_founding`: few seats have retired, rolled back past a recovery, replaced members that return |
| A growth that is half done, or that members forget (`test_growth`) | `test_founding`: one seat becomes three, a founder that is rolled back; `test_older_data`; the model's file: from before a growth |
| A replaced host that returns, or a plain copy of its data (both `test_returns`) | `test_founding`: a sole member that has moved; `test_older_data`: a sole member's data waits |
