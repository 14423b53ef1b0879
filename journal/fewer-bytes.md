# Where the goals for fewer bytes stand

Three notes have the attempts: [the grid](renewing-the-grid.md), [catching up](catching-up.md) and [the zones](evening-out.md#bytes-between-zones). This one holds their results against the goals.

| Goal | Result | Measured on |
|---|---|---|
| A quarter less than `54fc1d94` in a short round | Met: 255 MB against 363 | Real training, scaled to 8B |
| No more in a long round | Met: 1,248 MB against 1,541 | Real training, scaled to 8B |
| A pilot's disk of 200 GB | Missed: 380 GB | Computed from synthetic versions |
| 8 missed rounds for 3 rounds' bytes, and 12 for 4 | Missed for short rounds: 4.5 and 5.1, where the floor is 4.1 and 4.6 | Real training |
| The same for long rounds | Met: 2.8 and 3.1 | Synthetic sites only |
| Half the bytes between zones | Missed: nine tenths of them are the copies that outlast a zone | A synthetic national slice |
| A round's bytes in `status`, the metrics, the dashboard and the benchmark | Met | Tests |
| Equal bytes after 500 rounds with any absences and faults | Met | The simulator, with random updates |

The last row is `python -m tests.simulation.test_absences 500 SEED`, for seeds 1 and 2. Five sites came to 8 to 90% of the rounds, a fault began during each round's pulls, and every twentieth round was rolled back.
Each start was compared with a newcomer's and a follower's, and none differed. The two runs caught up 1,080 and 1,170 shards in one step.
