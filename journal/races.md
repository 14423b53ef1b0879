# Races in the gate

**The problem.** Twice the gate passed, and then failed on the same commit, both times in `tests/ledger`. Of five other full runs,
three had a failure there. We wanted its result to depend on the code alone, with no retry and no fault test made easier.

## How we looked

| Method | What it found |
|---|---|
| Reading the supervisor, and asking at each `await` what another call may do meanwhile | Six of the nine faults of the product below |
| Holding a random process still for 0.05 to 5 s, several times a second | Two faults of the product, and four of tests |
| Freezing the file system for up to 3 s at random | Four of tests, of which one was known |
| Making a node's background tasks, threads and syncs late at random | One of a test |
| Shuffling the tests, as workers do that take over each other's | One of a test |
| Running on tmpfs, where all is as quick as it can be | Nothing |

We held processes with `ptrace`, since a `SIGCONT` of ours would also have woken those that a test had paused. None of these runs hit the
race that had failed the gate: its window is the few milliseconds before etcd makes its first file.

## Faults of the product

| Race | Effect | Mend |
|---|---|---|
| A ledger is retired during etcd's first start | Its folder had no database. Each later recovery called it unreadable, and a prune called it a loss | The folder records that it is `unused` |
| A member dies just after its leader has sent it a database | The copy could not be read, since the database still had its first name | The reader looks where etcd would |
| etcd starts, or a rejoin replaces the folder, during a read | The database could be newer than the place from which the log was replayed | A read holds both off |
| A look at the data overlaps a retirement | The old log with no charter passed for a ledger from before 0.7.0 | The look is made again if the folder has moved |
| A retirement is repeated during the next ledger's first start | That founder never started | Only a new retirement stops a member that is starting |
| A survey overlaps the first election | `cluster found` asked for a recovery of a sound ledger | A survey that begins after an election sees its voters, so one more is made |
| A thread writes the charter after its task was cancelled | It could make the moved folder anew | It is written on the loop |
| Leaders change while a member is unreachable | Each election began `remove_after_s` anew. With an election every 10 s or so, 11 of 150 runs removed nobody in 40 s | Every voter keeps the time |
| On the dashboard, a question follows at once on a refusal | It stated a revision from before that refusal, and was refused as stale | A refusal is shown once the figures are fresh |

**Empty or damaged?** We weighed three ways to tell a folder that never had a log from one that has lost it.

- To take any folder without a log for empty is one line, and hides the loss of a ledger's last copy.
- To make the first start atomic needs a log that etcd has not written, and cannot work for a learner.
- A mark that is made with the folder, and removed once the log has an entry, records the fact. We chose it. An etcd whose supervisor has died
  runs on with the mark in place, so the mark counts only if neither the log nor the database has an entry.

## Faults of the tests

**A worker stalled itself.** Each imports every test, and with them torch: 724,000 objects. A full garbage collection took 0.44 CPU s, at a moment
that depends on which tests ran before. Several tests have margins of 0.1 to 0.3 s. Those objects are now frozen after the collection of the tests.

**A clock for one loop.** Where all parties of a test share one event loop, `steady_clock` counts only the waits that the loop has asked for. The
limits stay as they were, and no stall uses them up.

**A steady leader.** `found_steadily` hands the lead to a member with an election timeout of 50 s, and gives the others the same. Starting all three so would
take up to 50 s for the first election.

| Test | It assumed | Now |
|---|---|---|
| `test_contract.py`, in which nothing fails | No call is `Unavailable`, which the contract allows after a stall of 1.2 s | A steady leader, and 60 s for a call. The lease's test keeps ordinary members |
| Its racing writers | | Exactly one is told that it won, with no repeats |
| Its snapshot of many pages, and `test_failover.py` | A write that was given up does not land in the next test | The writer is awaited. Each failover has its own members |
| Calls move to another member | The first commit after an election takes under 0.4 s | The client is told the new term, and still has to find the member |
| A log with writes past its commit mark | Each write is logged in 0.1 s, and all four before the leader steps down | A steady leader. Each write is awaited in the log |
| A log is read after a kill | 17 writes in a second, and the same leader | A steady leader, and it writes until there are 17 |
| A rolled-back member does not choose | The lagging one has started after 2.5 s, though its first decision may take 2 s | The 2.5 s begin when it has started |
| Two tests that damage a fact | Each member has compared its data within 1 s | A steady leader. They wait until each has logged that |
| The log reader agrees with etcd | The log is at rest | It waits until both give one position |
| Every use of `voters` and `leader` | The member asked has applied the last change, and no election is under way | They wait for both |
| A cluster that went back, in `test_backup_faults.py` | A round's uploads have expired before its status is taken | It waits for that |
| Two recoveries that read a node's note | The note has the model already | They wait for that |
| A blocked round on the dashboard | No other test has used its cluster | It chooses its own model |
| Dialogs keep up with the uploads | The browser answers in 1 s | The text must be there at the first look |
| The chart's pods | Its probe, which binds a port, never meets the member that is about to | It connects instead |
| A site of two processes | A port that the kernel had chosen stays free | It comes from the counter that all tests share |

**Wrong guesses.** We expected clashes of ports between the stages of the gate. They share one counter, which hands out 20,000 before it repeats.
We also took a member that was never removed for a hung call, until a dump of the tasks showed them all at work, and the term at 7.

## What is left

Some tests are about real time, and a long enough stall fails them rightly: a lease of 3 s through a failover, the 5 s in which a sole member listens
for its successor, and a site that makes a round's deadline. Beside other work, with about 100 runnable threads on 32 cores, a sync took up to 3.4 s and a sleep
overran by up to 2.2 s. With stalls of up to 0.7 s, the ledger's tests passed on both releases of etcd. With stalls of up to 3 s, the failover of a paused leader failed once.

## A third copy that waited for a publish that could not come

`test_admins_changes_keep_their_promises_under_every_kind_of_fault` failed once, with an upload at two copies for 90 s. A backup had been taken while no disk could be read,
so the restored round lacked one upload. It was then closed, and waited. Spare copies of a closed round's blobs give way to its merge for up to 120 s, and they did so here too.
We tried not counting such a round as merging. Both seeds of `test_nodes_that_wait_for_lost_holders_storm_only_without_the_bounds` then failed, so we took it back. [A narrower rule](bugs/waiting-round-keeps-two-copies.md) mended it.

`test_it_names_a_damaged_copy` failed once, since its audit found every copy whole. We think that a third copy met the damage first and had it repaired, but did not reproduce that.
The test now waits for all copies before it damages one. Its assertions are the same, and nobody else has checked the change. [The main cause was another.](bugs/audit-test-damages-a-blob-that-nodes-read.md)

`test_heirs_stop_asking_about_sums_that_wait_for_a_lost_upload` saw three early questions, and no late ones, once every layout had gained an empty field for quantization.
A layout that is not quantized now leaves that field out, and has its earlier bytes. That mends nothing in the heirs: the test seems to depend on where a hash places the blobs. [The test was wrong.](bugs/heirs-test-closes-before-the-fault-is-known.md)

## The six tests meet elections again

Six tests of the members had [a steady leader](#faults-of-the-tests), so no chance election reached them. They now run on ordinary members.

| Test | Now |
|---|---|
| A newcomer is sent a damaged copy | It runs on both kinds. After an election the copy may be sound, so the steady run stays beside the ordinary one |
| A working ledger is read whole | Unchanged but for the members. A forced election showed [a bug](bugs/election-hides-a-sound-copy.md), which has its own test |
| Two tests of a reboot beside a broken member | If an election leaves two logs alike, the scene is set again before the power is cut |
| A log is read after a kill | After an election it reads the longest log, which Raft says has every acknowledged write. A third case forces one |
| A log with writes past its commit mark | If the leader steps down before it has logged all four, the scene is set again on new members |

No assertion on the product is repeated or loosened. `test_contract.py` keeps its steady leader.
All twelve cases passed 50 times in a row, eight runs at a time, beside 57 to 75 runnable threads on 32 cores.
