# Breaking the speed work

A model that wrote none of it tried to break the [fewer products](fewer-products.md), the grids that nodes keep decoded, the [line](upload-line.md), the native writes of batches and the reading of an unused ledger.
It found three faults, and no wrong merge or lost upload. Times are single runs on a shared machine at loads of 60 to 80, so trust the counts more.

## What broke

### The line sent the same sites away without end

While a peer has no queue, a node sends the end of its line away. Sites that can reach only that node come back, as they do behind a forwarded port or a proxy with one upstream.
The peers stayed idle, so the node sent 128 away in every tick, and their handshakes left it little time for uploads. Every test had given its sites all the URLs.

| 1,500 sites with TLS, all to one node of three | Before | After |
|---|---|---|
| Directly | 66 s, with 4,968 refusals | 24 s, with 1,046 |
| With a third of them on 0.6.0 | 76 s; in another run 324 were left after 100 s | 19 s |
| The same through haproxy in HTTP mode | 723 were left after 100 s | 21 s |

A node now remembers for two minutes whom it has sent away, and keeps those who return. We did not let the client say that it has no other node, since one URL may be a balancer, and a second one may be unreachable.
A node that is degraded or has lost the ledger still sends everyone away.

### A damaged ledger could read as empty

The mark of an unused folder stays if the supervisor dies before it sees the first entry, and etcd goes on. The reader then asked the log and the database, and took a file that made no sense for one that was never finished.
So a folder whose only file had a damaged first sector read as empty, though it held facts. Such a folder is now unused only if neither file has one of our keys.
A stale mark beside no trace of any fact still reads as empty. Nothing in the folder can tell that from a first start, and nothing could be saved from it.

### The disks grew over 500 rounds

The run on shards failed its limit, at 1.217 against 1.2. The log is kept for good, at 347 bytes a line, and 1,964 of its 2,600 lines were exports, since each of four nodes logged the same one.
In a second run that left the log's files out, the disks grew 1.019 times, so nothing else leaks. We had prepared a separate bound for the log, and dropped it once a read was logged only once.
At 48c47bfb the run passed with its limits unchanged: memory, disk and ledger grew 1.019, 1.086 and 1.075 times. With 40 crashes, the merge error was at most 0.14 of what is allowed.
The log still grows by design, so a much longer run of this tiny model could exceed that limit again.

## What held

| Trial | Outcome |
|---|---|
| 417 random rounds of [`code/random_sums.py`](code/random_sums.py), with AVX2 and with VNNI: sides of 17 to 128,256, ranks to 256, weights to 1e12, up to 40,000 components, and large counts where the sample for Strassen's method does not look | At most 2.6e-7 from float64, and none in doubt. Another 23 passed under the sanitizers |
| Three rounds of 1,200 sites on four real nodes, with odd tiled shapes, Strassen's method, kept grids, and a node lost during the uploads and after the close | 5.3e-8 in the rounds with faults, and nothing merged again |
| 150 simulated seeds on shards, in which nodes keep every shard, however small. The usual seeds' shards are too small to be kept | No broken promise. All 2,949 kept grids equalled the stored ones, 12 of them in rollbacks |
| 60 more seeds, with the new admission of slow streams | No broken promise |
| 1,500 sites, a third on 0.6.0, through the shipped nginx and haproxy, and through an nginx that passes `Connection` on | All were counted, and the audits passed |
| 600 sites on three traced nodes, with no fault and with errors injected into `fdatasync`, a folder's `fsync` and `rename` | No file was renamed before a sync of it had succeeded. Every upload had two copies, and the audits passed |
| 20 slow uploads whose bytes lie in one matrix, on a node of 2 GiB | 73 s, where the earlier admission took 95. They now hold the memory for large requests, so a staged piece waited 15 s behind them |

## The changed tests

We read the changes to existing tests and harnesses. Four had become weaker.

| Test | What it had lost | Now |
|---|---|---|
| The hung disk of `tests/faults/launcher.py` | Batches no longer pass through the calls that it stops | It stops them too |
| `test_no_request_makes_a_node_fail` | Its token was refused before the routes that read uploads | It calls those as an auditor |
| The 500 rounds | Rows of books were left out of the ledger's growth, with no bound in its place | Each book must end within its 200 rows |
| `test_a_restored_cluster_has_the_same_hashes_and_finishes_the_open_round` | It compared sets, and only of the lines that the backup had | Every earlier line must be there in order, and the chain must hold |

No test failed if `_batch.c` left out a sync, since the simulator has its own disk. One does now.

We accepted these:

- The racing writers again need exactly one winner, who is told, as in 0.6.0. Their calls may take 60 s, so that file no longer shows that 150 writes fit the usual deadline.
- `test_older_data.py` is new since 0.6.0. Each of its cases ends by finding every acknowledged write on every member.
- The failover test tells its writer of the new term. Otherwise a slow first call after an election is reported as unknown, which nodes may do and which the test is not about.
- The test that a backup's lines push none out of the log went with the log's bound. `tests/rounds/test_audit_log.py` joins two logs whole. The cut rotation moved to `test_rotation.py`.
