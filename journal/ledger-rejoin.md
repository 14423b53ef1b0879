# Starting an etcd member that may have forgotten

The rules without a quorum have since lost their timeouts; [ledger-starts.md](ledger-starts.md) has today's, and settles the cases left open here.

Raft assumes that a disk keeps what it acknowledged. A machine restored from a disk snapshot breaks that, and nothing on
the disk can show it: any marker is rolled back with the rest.

`journal/code/ledger_members.py` shows the harm. Member 2 is down while 20 writes commit on members 0 and 1. Both die,
and member 0 is rolled back. Members 0 and 2 start, and member 1 follows 4 s later.

| Rule without a quorum | Acknowledged writes lost, six tries |
|---|---|
| Start at once, as plain etcd does | all 20, each time |
| Compare logs, and start a bare majority with the newest first (chosen) | none |

etcd answers nothing before an election, so the supervisors read the position from its log file and exchange it on a port
of their own. The same exchange settles founding. A "first start" marker in each host's folder would have been simpler,
but copying that folder to a replacement machine brings the marker back.

Waiting for a silent member is the price. Waiting for ever is the only fully safe rule, but then one dead machine and one
restart end the ledger, which plain Raft survives. The wait is 10 s, and behind it the nodes refuse a ledger that lacks
what they saw.

## Beside a quorum

| Rule | Seconds until a restarted follower votes, six tries |
|---|---|
| Always leave and rejoin as a learner | 1.11 to 2.13 |
| Resume once the others have committed a write without it (chosen) | 1.03 to 2.15 |

On a small ledger the time hardly differs, so it did not decide. Always rejoining throws away a good copy at every
restart, and if another member is lost in that second, the quorum is gone for good. Resuming is safe because the write
shows that a majority holds the whole log and is past every term in which this member voted. If the leader remembers a
longer log than the member has, etcd stops by itself, and after a second such stop the member rejoins.

With five members one case is left: a candidate that is paused while holding the forgotten vote, outside the majority
that made the write, and woken in the same term. With three, that majority is everyone else.

A random run under steady writes made 120 faults: one member killed, wiped or rolled back, with none, one or both of the
others killed too, and half the time more kills during the restart. Every member held every acknowledged write after
each, and the slowest healing took 6.4 s.

## Recovering from one member

The first `--recover` was etcd's `--force-new-cluster`. Its test stopped the member cleanly, and passed. The independent
check killed the hosts instead. The two members that joined got other keys than the recovered one, outvoted it 2 s
later, and it deleted the only original.

A forced start cuts the log at the last commit mark on disk. etcd does not sync that mark, so the database can hold a
write that the log no longer has, and newcomers replay the log.

| Way, with bare etcd 3.4.23 after a kill | Last acknowledged write, two tries |
|---|---|
| Forced start | on the recovered member, and missing on the one that joined, each time |
| Forced start, then restore its database as a snapshot (chosen) | on both, each time |

The restored log begins at the snapshot, so newcomers are sent the database itself. The forced start stays, because the
log can also be ahead of the database. It runs on a copy and listens on socket files, so nobody can join it and a kill
costs nothing. Two renames put the result in place, and the next start finishes them: a member left with no data beside
two blank ones would found an empty ledger.

That still lost a write that neither the mark nor the database had reached, as was first seen on etcd 3.6 and 3.7. It is not
their fault alone. etcd syncs an entry before it answers, but writes the mark only with the next entry and commits its
database every 100 ms. The newest source cuts the log at the later of the two, so any release loses a write that is killed
within that time. With the members stopped straight after the answer, 3.4.23 and 3.5.30 each lost it in three tries of three.

The recovery now appends a state record to the copy's log, with the mark at the last whole entry. That depends on no
release's timing, and both releases keep the write, also behind a torn record. A plain start as the only voter would have
committed the log too, but the voters can only be changed by the forced start that cuts it. No build of 3.6 or 3.7 could be
had from Debian or conda-forge, so on those the record's layout and checksum were only read in the source.
Before 0.5.0 this was repeated on 3.4.23: the write was lost in three tries of three without the appended record, and kept in three
of three with it. The newest builds that we could get were still Debian's 3.5.30 and conda-forge's 3.4.16, and Debian lacks the Raft
library that building 3.6 needs. In 3.6.14 and 3.7.1, `bootstrap.go` cuts the log at the later of the mark and the database's index, so the appended mark
should keep the write there too.

One run of the test with a rolled-back member and a paused one failed on an overloaded machine, where its 40 writes took 25 s. Its
data was gone before anyone looked, and 24 more runs, half with stalled members, did not fail. Those showed that attempts which timed
out do land, up to four for one key. One that lands after its repeat changes the key's revision, which the test takes for a loss. That
is the likely cause, and not a proven one. The test's writes are now conditional on the key's absence, and a failure prints both lists.

A majority can be wrong, so a member that rejoins now sets its data aside. It keeps three, to bound the disk.

## Wrong guesses

- I compared members by `/v3/maintenance/hash`, taking it for the hash of the keys at a revision, and the corruption
  test passed. In 3.4.23 two calls share that path, and the one that answers ignores the revision and hashes the whole
  database. Under load it could have expelled a sound member. Members now compare the keys themselves.
- I took any 3.5 release for safe. The tests ran once on 3.5.1, and after a kill one member had all 20 writes in its
  log and 19 in its database. That matches the inconsistency that etcd's changelog lists as mended in 3.5.3, so 3.5.0
  to 3.5.2 are refused. No later release was at hand to run; paths and settings were read against the source of 3.6.9.
