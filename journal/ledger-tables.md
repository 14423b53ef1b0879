# Declaring the ledger's tables

## The problem

The ledger's keys were listed in a docstring of `rounds/state/facts.py`. Nothing checked it, and it had fallen behind: `backed_up` and `leaving-members` were missing.
The view decoded facts by two chains of `elif`, a model's deletion had its own list of 17 tables, and forgetting a node had a third.
What a restore does to a table was written nowhere, although 19 of the 71 known issues of 0.7.0 name a restore, a recovery, a snapshot or a rollback.

## What we chose

`rounds/state/tables.py` has one line for each table: its key, its type, its owner, its fate on going back, and the view's field for it. The decoding and both deletions derive from those lines.

| Check | Where |
|---|---|
| A node writes no table that is not declared | `Mirror.commit`, so every test with a cluster or a simulation checks it |
| Each key and value has its declared form | `Toy.commit`, so every test of the rules checks it |
| A deletion and a restore treat each table as declared | `tests/rounds/test_tables.py`, which also fails if its scenario leaves a model's table unchanged |

Four fates were not quite enough. A snapshot lacks five of the tables that roll back (`result`, `held`, `refusal`, `scored` and `enrolled`), while a recovery from a node's files has them. `is_saved` says so.

The view got a little faster, since each table now has a decoder that is built once. These are the best of 15 runs over 10,000 sites, in two turns on a busy machine:

| Microseconds | Before | After |
|---|---|---|
| Applying an enrolment | 8.5, 7.1 | 8.4, 6.6 |
| Applying an upload's three facts | 14.4, 12.6 | 12.8, 11.1 |

## What we did not choose

These were weighed, and not built.

- **Checking in `seals.sealed`,** which every write passes. A recovery copies an old ledger's facts through it, and one key that an earlier release left behind would then stop the recovery.
- **Refusing an undeclared key as the view reads it.** For the same reason, an upgraded node would not start.
- **Moving every type to `facts.py`.** A few are defined in modules that import the view, and only those modules read them. They are named in quotes, and the tests resolve the names.

The declaration is longer than the docstring and the chains that it replaces. What it saves is the next table, which needs one line.
