# Starting a ledger member with no timeout

Growth in place and `--without` have since given way to [fixed seats](ledger-seats.md).

Up to 0.5.0 the [start rules](ledger-rejoin.md) had two timeouts: 10 s for a silent member, and 30 s for an election. They also
counted seats in `ledger.toml`, which is rolled back with the disk. Model-run tests lost published versions through each of the three.

## No rule is both safe and live

Take a and b with equal logs, a just rebooted, and c silent. Either nothing is missing, or a and c committed a write and a was
rolled back. Nothing that a or b can see tells the two apart. So they wait, or they can lose the write. They now wait, say for whom,
and go on when c returns, when its machine is replaced, or on `ledger-member --without c`.

## Evidence that a disk was not rolled back

Without evidence, one dead machine and one restart of a service would need an operator. These were weighed:

| Evidence | Verdict |
|---|---|
| A mark of a clean stop, on the disk | A snapshot of a stopped member has it too. |
| A start counter that the others keep | It misses a rollback within one run, which is the usual one. And the member that saw the last start may be the silent one. |
| The log's position in memory, written at each stop | Exact, but absent after `kill -9`, which is what crashes and the fault tests do. |
| That position, renewed every 0.1 s | A copy made in the last 0.1 s would pass. |
| The inode of the folder | ext4 gives a freed inode out again at once, so a copy can get it. etcd touches its folders at each start, so their times say nothing. |
| The renewed position, with the inode and change time of an empty file that nothing touches (chosen) | Any copy fails, and so does any rollback in place to before the last renewal. |

What is left needs all of this: the supervisor is killed, the machine stays up, its file system is rolled back in place to a snapshot from after the last
renewal, and the only other holder of a write from after that snapshot is silent. A virtual machine that is put back together with its memory never
starts anew, so no start rule sees it.

## The rule

A committed write is on a majority. The newest log among those that answer has it, unless all of that majority is silent or forgetful.
Fewer than a majority of disks fail, so that takes at least one silent voter, and a majority that is silent or not vouched for.

Knowing the newest log is not enough, since a member that starts may vote for anyone. So one that is behind starts only if the members that
are behind, and run or may run, stay short of a majority. That must hold among the voters of each one's own log: two members from before a growth are two of five,
but each takes itself for one of three. The rule for a sole voter is the smallest case of this. `tests/deploy/test_member_rules.py` enumerates, for three and
five members, who forgot and who is silent, rebooted, restarted or running.

The same holds beside a quorum, where a member that [may have forgotten a change of voters](bugs/forgotten-change-of-voters.md) rejoins.

A member gives up a log only beside a quorum, and a quorum of one counts only if no other log denies it. A counter of recoveries in the data folder was
considered for that. It is lost when a snapshot is restored, and rolled back with the rest. The note in memory says instead that an operator has just recovered the ledger.

## What it costs

| Case, with three members | 0.5.0 | Now |
|---|---|---|
| One dead, and another's service restarts or is killed | 10 s more | no wait |
| One dead, and another's machine reboots, or its container is made anew | 10 s more | until the dead one returns or is replaced, or an operator's word |
| All reboot, and one stays off | 10 s more | the same |
| A restart during another's rejoin | 33 s | 3 s |

Forty rejoins with TLS and 6 MB of keys took 1.5 to 2.6 s each, on a machine with a load of over 100 on 32 cores.

A random run of real members made 55 episodes with three and 40 with five. In each, a minority lagged, up to a minority was rolled back or wiped, and
any number were killed or rebooted, often again during the restart. All came back in every episode, so no word was needed. Every member then held every
acknowledged write, and the slowest healing took 6.9 s.

## Three open questions of the earlier entries

**A forgotten vote with five members.** The worry was a paused candidate that holds the forgotten vote, outside the majority that commits a write
without the rolled-back member. That majority is then the other three, and the candidate needs one of them. If that vote came before the write, the voter had left
the earlier terms, so the write is in the candidate's term or later. It is not in that term, whose leader would have needed the same three votes. If the vote is asked for after the write, the
voter's log is the newer, and it refuses. So beside a quorum the case cannot arise. Without a quorum it could, even with three: equal logs, a candidate
whose etcd is paused while its supervisor answers, and a rolled-back voter. Members now tell their terms, and those behind a running member's
term are kept short of a majority too. This rests on reasoning and a test of the rule, and was not provoked on real processes.

**The lost write that one test once reported.** Its data is gone, so its cause cannot be proven. But there is a second explanation, which the
earlier entry missed. That test had a rolled-back member wait for a silent one, and relied on starting the silent one within 10 s. It failed on a machine so
loaded that 40 writes took 25 s, where a supervisor could well have taken that long to answer. The timed start would then have lost the writes for real. Both
causes are now gone, and a test holds the silent member back for longer than that.

**The rejoin of over 8 s.** A new etcd member answers no client until it has published its name through Raft. If that one proposal is lost, etcd
waits 7 s before the next. With the leader killed just as the newcomer first hears of it, four rejoins of six took 8.1 to 8.9 s, each with that timeout in etcd's log, and the others 5.3 and 5.4 s.
Undisturbed, none of 54 met it, and a pause of the leader did not cause it in eight tries. That fits the slow rejoins of 7.3 and over 8 s, though their logs are gone. The time is
5 s and two election timeouts, and cannot be set apart from those. The 98 s without a round were right: two members of three were away.
