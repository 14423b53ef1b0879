# What the fixes of 0.11.0 cost

`682e6ff3` and `11decbf1` ran in turns, three times each, on an otherwise idle VM of 32 AMD EPYC cores. Every run passed the benchmark's checks.
The fixes were timed together, so no row belongs to one of them.

| `exactmerge bench` | Measure | 0.10.1 | With the fixes |
|---|---|---|---|
| `goals pilot`'s options, with `--rounds 2 --full-checks 0` | Ready p99 of round 2 | 2.66, 2.65, 3.18 s | 2.78, 2.69, 3.12 s |
| `--sites 3000 --nodes 3 --ledger etcd --matrices 4 --width 128 --rounds 1 --pulls 0 --code-ahead` | Turnaround p99 | 7.47, 8.19, 7.97 s | 8.33, 8.80, 8.31 s |
| | The median receipt | 3.14, 3.66, 3.66 s | 3.74, 4.31, 3.88 s |
| `--sites 20 --nodes 3 --ledger etcd --rounds 3 --pulls 0` | Turnaround p99 | 0.87, 0.94, 0.89 s | 1.00, 0.98, 1.02 s |
| | The median receipt of round 3 | 0.23, 0.24, 0.25 s | 0.30, 0.29, 0.29 s |
| | The nodes' CPU for an upload of round 3 | 94, 105, 115 ms | 140, 124, 127 ms |

The pilot has one node, and shows no cost. On three nodes a round takes 4 to 12% longer by the medians, and a small round's receipts come about 50 ms later.
[The second witness](second-witness.md) is the likely cause of that, since one node has none. The further CPU for an upload is not traced.
Not timed: `stand-in`, a national round, and [the earlier third copies](bugs/deferred-version-rests-on-two-copies.md) of a deferred version on several nodes.
