# A delay between zones

## The question

No run since 0.5.0 had a delay between zones, and the rounds have since gained batches, witnesses and folds. Does any step wait for round trips one after another, for each site or each shard?

## The method

`benchmarks/zones.py` runs six hosts in three zones with TLS. The kernel here has no netem, so packets between zones are routed through a TUN device and a queue. Unlike a proxy of streams, that also delays handshakes and TCP's slow start.
The hosts and the sites shared four to six cores of a busy machine. So the small loads say most about round trips, and each cell is one run.

| Load | A receipt, median, s: 2 ms; 80 ms | Last receipt to publish | The round | Round trips added |
|---|---|---|---|---|
| 4 sites, 6 tiny matrices, three rounds | 0.05 to 0.08; 0.37 to 0.46 | 0.10; 0.85 to 1.07 | 0.23 to 0.28; 1.81 to 1.88 | 20 |
| 4 sites, 400 small shards | 0.22; 0.75 | 2.84; 4.25 | 4.20; 7.36 | 40 |
| 12 sites of 4.9 MB, 96 matrices, on 0.9.0, two rounds | 0.6; 0.9 to 1.3 | 3.0 to 3.4; 4.0 to 4.2 | 4.3 to 4.9; 6.9 to 7.1 | 30 |
| 200 sites at once, on 0.9.0, two rounds | 5.3; 4.7 to 5.1 | 1.5 to 1.6; 2.2 to 2.5 | 10.4 to 11.1; 9.7 to 9.9 | lost in the noise |
| 2,000 sites over 30 s | 1.03; 1.39 | 0.54; 2.02 | 36.7; 38.3 | 20 |

## What that shows

The smallest round pays 4 or 5 round trips for a receipt, 10 to 12 for the publish, and 2 to 5 for the download. By the code, a copy or a read takes one or two, and so does a write to the ledger with its news.
A receipt has two such steps, and a publish six: the close, the slices, the result's copy, its record, the manifest's copy and the publish. That accounts for it. I did not trace the steps one by one.

With 500 times the sites, or with 400 shards, a round pays at most twice as many. So nothing waits in turn for each site or shard, and nothing was changed.

## What is left

- Linux's default send buffer of 4 MiB holds one connection to about 50 MB/s at 80 ms (computed). Uploads from clinics are far slower. A large model's results were not tried.
- No fault was run at 80 ms, and no model that folds.
