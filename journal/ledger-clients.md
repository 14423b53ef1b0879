# One ledger interface, on SQLite and on etcd

All figures are from a 32-core AMD EPYC with a load average above 40 from other work, so they are noisy and low.

## SQLite: many processes, one write lock

In a rush every gateway commits at once, and each commit must be synced. `journal/code/ledger_sqlite.py` runs 4
processes of 16 writers for 3 s. The range of four runs:

| Writer | Commits/s | p99 | Worst |
|---|---|---|---|
| One sync for all that is queued, and a file lock (chosen) | 3,054 to 3,927 | 40 to 303 ms | 56 to 954 ms |
| One sync a commit | 318 to 518 | 218 to 285 ms | 227 to 308 ms |
| One sync for all that is queued, and SQLite's own lock | 1,910 to 3,177 | 474 to 839 ms | 944 to 1,847 ms |

SQLite's lock has the best median (4 to 8 ms against 12 to 18), because the process that holds it takes it again while
the others sleep. Starving a node for a second is too near the 3 s lease, so writers queue on `flock` instead.

Those writers were threads of the node, so a node that was paused during a commit kept the lock and stopped all the
others. Each node now commits through a child process. In three later runs of the same script the child made 3,886 to
5,106 commits/s and the thread 1,683 to 5,434, so any cost is lost in the noise of that machine.

A watch polls, every 2 ms after a change and slowing to every 25 ms. The first version polled from the event loop
through a thread, and I guessed 0.6% of a core when idle. It took 3.7%, which is over two cores for 64 nodes. Polling
inside the thread takes 1.2%, and the busy latency stayed at 5 ms. Named pipes as doorbells would cost nothing when
idle, but they break ordinary copying of a cluster's folder, so I did not build them.

## etcd: telling a dead member from a busy one

A paused member gives no error. A short timeout on commits would turn every slow commit into an unknown outcome, and a
long one would outlast the lease. So a call that has waited 0.4 s probes its member, with a local read that requires a
leader, and gives up only if that fails, takes 1.2 s, or shows a new term. Lease renewals are safe to repeat, so they
race the next member after 0.4 s instead. Seconds to the next acknowledged commit, ten tries in two runs of
`journal/code/ledger_members.py`:

| The client's member | Killed | Paused |
|---|---|---|
| A follower | 0.03 to 0.12 | 1.61 to 1.63 |
| The leader | 1.25 to 1.67 | 1.61 to 1.83, and once 3.73, which I did not trace |

A member that was cut off from its peers but not from the client (six tries, in network namespaces, with TLS) took
1.7 to 2.9 s, since it must first notice that it has no leader.

A watch does not move to another member by itself. That would save a snapshot, but a restored ledger could then continue
a node's history unnoticed. A transaction without writes gets a dummy delete, so that its guards are judged through
Raft and not by a read.

## Both ledgers, as first shipped

On a 32-core AMD EPYC that was overloaded with other work (load average near 40 or more), on loopback without TLS, syncing on.
Each commit has one guard and a value of 300 bytes. Ranges span three runs of 3 s on SQLite, two on etcd, and ten
failovers of each kind.

| | Figure | Command |
|---|---|---|
| SQLite, 4 processes of 16 writers | 3,900 to 5,100 commits/s, p99 42 to 134 ms | `python -m journal.code.ledger_sqlite` |
| SQLite, from a commit's start to another process's watch | p50 4 ms when busy, 17 to 26 ms after a pause | the same |
| SQLite, an idle watch | 1.4 to 1.5% of a core | the same |
| etcd, 3 members, one client of 64 writers | 1,300 to 1,900 commits/s, p99 92 to 502 ms | `python -m journal.code.ledger_members` |
| etcd, to the next commit after the client's member is killed | 0.03 to 0.12 s; 1.3 to 1.7 s if it was the leader | the same |
| etcd, the same after it is paused | 1.6 s; 1.6 to 3.7 s if it was the leader | the same |
