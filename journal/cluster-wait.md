# The cluster's share of the wait

## The problem

On clinic links 0.4.0 took 60 s for a round at a tolerance of 0.1, where the links need 27. We had [written](links.md) that the cores set that pace,
and that 46 s was the best these machines could do. **That was wrong.** We had divided CPU time by cores and never looked at idle time, which was 45%.

So the first change was to the benchmark. Its report now has each node's idle and stolen time, when its last byte, upload, sum and result ended,
which node the round waited for, and how long the load's own sites queued.

## What the round waited for

| What showed | Cause | Mend | Its gain by itself |
|---|---|---|---|
| A quarter of the nodes worked on while the rest were idle | The benchmark gave sites to nodes by their number, and ranks too, so every site of rank 64 went to the same quarter | Sites pick nodes at random, as real ones do | 0.4.0 then takes 50.7 s in place of 60, on other machines. **This part was never the product's.** |
| Small uploads waited 15 s for their checks | Each short call waited about 1.6 ms for the interpreter's lock | [Runs of records](runs-of-records.md) | 19.3 to 10.5 s, on two nodes |
| The same | One step of the checks queued behind the merge's threads | It runs with the other checks | Within the noise on narrow matrices, and not measured at full width |
| The merge was behind at the close | Products in float32 | [Integer products](integer-products.md) | 21 to 31 CPU s a node fell to 8 |
| All waited for two or three nodes | Hosts starve some node in nearly every round | [Its heirs sum its matrices too](covering.md) | 6.8 to 4.3 s from the close to the publish, simulated |
| Results took up to 4.4 s to copy | All of a node's results went to one partner | Each goes to another | From the last byte to the publish, 7.0 to 8.5 s fell to 4.1 and 4.2 |
| Downloads took 14 s where the links need 8.5 | Third copies and early reads began in the moment before the sites connected | They wait 2 s after a publish, and [results are fetched before it](intake.md#downloads) | Not measured apart. With 100 load machines, 0.4.0 takes 10.5 s and this code 8.4 to 9.3. |

## The rounds

Two clusters of 64 nodes of 4 cores, with 3 ledger hosts, TLS and etcd. Every round passed its checks. The nodes of the second gave 506 GFLOPS, 274 MB/s each way
at once, and 519 MB/s one way.

| First cluster, 73 load machines, tolerance 0.1 | Turnaround p99, s | |
|---|---|---|
| Runs and integer products | 54.0, 39.5 | In the first, a host stole 119 s of one node's cores |
| And covering from a lag of 4 s | 43.6, 43.0 | A fifth of the matrices were summed twice. Two slow load machines, which play 2.7% of the sites, set the p99. |

With 73 load machines one of them holds over 1% of the sites, so the second cluster had 100. It ran 0.4.0 first, with only the random choice of nodes patched into its
benchmark, and was then upgraded in place, with its data.

| Second cluster | Turnaround p99, s | Last byte to publish, s | Then to 99% held, s | CPU a node, s |
|---|---|---|---|---|
| 0.4.0, tolerance 0.1 | 50.7 | 6.9 from its close, at 33.3 | 10.5 | 88.3 |
| `5cf92c0` | 38.0, 37.7, 39.0 | 7.1, 7.0, 8.5 | 8.4 to 8.5 | 54.4, 53.7, 53.4 |
| `ec8b641`: a partner for each result | 36.8, 36.0 | 4.1, 4.2 | 9.1 to 9.3 | 59.5, 57.0, in fresh processes that traced their stages |
| The same, with one node at half its CPU | 46.2, 40.7 | 5.5, 4.3 | | |
| 0.4.0, lossless | 182.0 | 8.0 from its close, at 162.5 | 11.4 | 190.6 |
| `5cf92c0`, lossless | 184.9, 178.7 | 8.2, 11.7 | 8.4 to 8.9 | 164.3, 151.6 |

- **The lossless round is no quicker than 0.4.0's**, within the noise. Its links need 164 s of it, and nothing above shortens the float32 products of the uploads of rank 64,
  which all end together. In the slower round a host stole 133 s from one node, and the last byte came at 168.3 s. Its ledger writes fell from 33,219 to about 8,000.
- The node at half its CPU was stopped for 50 ms in every 100. It stepped aside in both rounds, which it should not need to do.
- The load's own queueing was up to 5 s for small uploads, and none for the one that ended last. No figure is adjusted for it.
- A real site of rank 4 had its folders ready 25.7 and 26.7 s after the publish, for 63 to 66 CPU s. Its VM's disk of 24 GB could not hold two folded bases, so the old one was deleted first.
  Two earlier tries ran out of room, and cost us the record of a lossless round.
- A third lossless round, with one node at half its CPU, and a lossless rush were started, and their records were lost with the machines. They were not repeated.
  So 32 nodes, mixed links and three zones were not run at this size either.

Where one node's 57 CPU s went at 0.1, by `perf`:

| Kernel | Interpreter | Integer products | libc | Decoding uploads | TLS | The rest |
|---|---|---|---|---|---|---|
| 15.3 | 10.3 | 6.8 | 6.1 | 5.3 | 5.0 | 8 |

## What lost

| Tried | Outcome |
|---|---|
| A switch interval of 1 ms | About 1.5 CPU s less on real nodes, which is within the noise, and [slower on two local ones](runs-of-records.md#each-change-by-itself) |
| A heap that never maps large buffers apart | About 3 CPU s less, or noise. Not shipped. |
| Covering from a lag of 4 s | Above |
| Worker processes for the checks | [Slower than a free-threaded Python](runs-of-records.md), and much more code |

Not built: fetching the slices of an upload while it still arrives. It is what the lossless round needs next, since its tail is the summing of the largest uploads.
But a sum must take uploads in the ledger's order, which is known only once they are accepted, so only the reading could be early, and not the products.

## Faults at this size

| Fault, at a tolerance of 0.1 | Outcome |
|---|---|
| 21 of the first cluster's 64 nodes killed 19 s into the uploads, and back 60 s later | Published, exact, 7.8 s after their return. No survivor lost its lease. `status` answered in 0.7 to 3.6 s, and named the missing pieces and their holders. Waiting nodes used 0.1 to 0.2 cores, and at most about 1,450 sockets. |
| One node of the second stopped for 90 ms in every 100, from 12 s on | 58.9 s, so it added 22. It [stepped aside only after 12 s](slow-nodes.md), and its uploads of rank 64 then took 17 s elsewhere. |
