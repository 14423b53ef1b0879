# A round's bytes stopped counting after a restart

Each node counted in memory, and the ledger kept the largest sum of their reports. After a restart the sum had to pass its old value before anything more showed.

| Option | Outcome |
|---|---|
| The gathering node remembers each incarnation's last report | It does nothing when that node restarts, which on a pilot is every time. |
| Nodes report differences, which the ledger adds up | A lost answer would drop or repeat one, so it needs a mark for each node in the ledger. |
| **Each node keeps its counts in `traffic.json`** | Kept. No other format changes, and an earlier release ignores the file. |

The file is written within 2 s of a change, and never synced. One that is missing or damaged counts as empty, which is how it was before.
It names no site, and a deleted model leaves it at the next write. The test is in `tests/simulation/test_traffic.py`.
