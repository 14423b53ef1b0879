# What the sites' records cost, in seconds and in lines

## The problem

[One lasting record for each site](site-identity.md) doubled the time to enrol, recover or restore 50,000 sites, and the size of their snapshot. It was also meant to shorten the code, and did not.

## What was changed

The first figures are CPU seconds of the rules alone, from a draft of [many_sites_rules.py](code/many_sites_rules.py). Each is three runs, in turns, on a machine whose load was about 50 on 32 cores.

| Change | What it shows in | 0.10.0 | After |
|---|---|---|---|
| A model keeps its highest site number, where each write scanned for it | Enrolling | 9.1, 4.4, 4.7 | 2.4, 3.2, 3.0 |
| Enrolments and records are left out of the garbage collector's walks, and enrolments are shorter | Reading the ledger | 2.0, 1.7, 1.4 | 0.7, 1.1, 0.7 |
| A merge takes the view's decoded records, and skips sites that have had one model and of which there is no news | Merging two equal histories, which a recovery and each of its nodes do | 3.9, 3.7, 3.2 | 0.5, 0.6, 0.4 |
| Writes are cut by the operations that they take | Writes of an enrolment, and of a restore | 1,250 and 1,931 | 834 and 835 |
| An enrolment leaves out the fields that have their defaults | The snapshot | 32.6 MB | 23.9 MB |
| The result of `recover` has no repr. Python 3.11's `asyncio.run` took two of it, with the whole ledger inside | One sampled profile of the command | 3.7 s | Not sampled again |

The second row's gain is also in the first and third. A restore on a running cluster keeps room in each write for an admin's change, unless only the unfinished model has had the site.
Without that room, restoring a model's successor at the same time would take a write past etcd's limit.

The skipped sites were checked by an assertion that weighed each of them anyway. It held in 10,000 random walks and in the walks of older releases, and was then removed.
Release 0.10.0 opened a ledger and restored a snapshot with the shorter enrolments, among them moved, revoked, erased, capped and paused sites, and listed the same sites.

## The whole commands

[many_sites.py](code/many_sites.py) runs three nodes and three members of etcd, and checks the sites and a token after each step. The recovery is from the nodes' notes, and includes starting the cluster.
The three releases ran in turns, while the machine's load was between 45 and 103. So the times are rough, and the CPU seconds of all processes stand beside them.

| Seconds | `54fc1d94` | 0.10.0 | After |
|---|---|---|---|
| Enrol | 12.7, 9.9, 12.3 | 66.2, 24.0, 25.1 | 24.2, 22.4, 35.5 |
| CPU of Python, and of etcd, as medians | 10.6 and 11.9 | 21.6 and 25.4 | 18.5 and 24.1 |
| Recover | 12.4, 15.2, 38.7 | 46.8, 41.1, 32.6 | 33.8, 24.9, 30.1 |
| CPU | 19.1 and 12.4 | 52.9 and 38.6 | 39.7 and 24.4 |
| Restore | 14.1, 17.9, 17.6 | 30.6, 27.1, 37.8 | 58.0, 22.7, 34.7 |
| CPU | 12.9 and 12.7 | 22.8 and 26.9 | 25.3 and 31.4 |
| The snapshot, in MB | 13.9 | 32.6 | 23.9 |

A recovery is about a quarter quicker, and the snapshot a quarter smaller. For an enrolment and a restore, these runs show no gain. All three still take about twice as long as on `54fc1d94`.

The guess that the number of writes set the pace was wrong: etcd's CPU time did not fall with it. It seems to follow the keys and guards, and a site has two of each where it had one.
One fact for a site that has only ever had one model would halve that, and most of the snapshot's growth. It would be a new format, and was not built.

## The lines

The list behind the earlier count of 3,056 was not recorded. This one has the rules, the client and the routes for tokens, take-overs, erasure, restores and founding a ledger, with the renames followed.

    count() { commit=$1; shift; for file; do git show $commit:src/exactmerge/$file.py; done | wc -l; }
    count 54fc1d94 rounds/{tokens,ended_tokens,given_up,takeover,expiry,erasure,erasure_requests,safeguards,backup,saved_view} \
        client/admin/backup/{restoring,afterwards} recovery/founding server/gateway/{backups,taking_over,leaving}
    count HEAD rounds/identity/{tokens,identities,old_sites,takeover,expiry,erasure,erasure_requests} \
        rounds/archive/{safeguards,backup,going_back,saved_view} rounds/state/lasting \
        client/admin/backup/{restoring,old_logs} recovery/founding server/gateway/routes/{backups,takeover,erasure}
    count HEAD rounds/identity/withdrawal rounds/state/receipts rounds/review/returning server/gateway/routes/{receipts,withdrawal}

| Lines | `54fc1d94` | 0.10.0 | After |
|---|---|---|---|
| Those parts | 2,957 | 3,298 | 3,232 |
| Of them, `old_sites.py` and `old_logs.py`, which only read older data | | 236 | 233 |
| Beside them, the lasting receipts, withdrawals and held rounds, which are new | | 438 | 431 |

So the aim of fewer lines is still missed, by 275 without the new features. The view gained 48 lines, for the helpers that the others now share and for the highest number.

What went was the fetching, decoding and guarding of single facts, which about thirty places spelt out, and what a snapshot's model and a ledger's model each defined for themselves.
No inference was left that the record has made needless. The refusal of backup clients from before 0.7.0 stays, since without it the log has a line for a snapshot that nobody stored.

The rest of the source was searched with vulture, with a search for repeated runs of lines, and for names, methods and optional arguments that no code uses, by their types where mypy knows them.
That found two methods and a logger. So 88,000 lines cannot be reached by removing dead or copied code.
