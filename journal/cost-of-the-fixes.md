# What the fixes of 0.6.0 cost the stand-in

`exactmerge bench --preset stand-in`, in turns, on a VM of 32 AMD EPYC cores that ran nothing else. Each figure is of the one round after the warm-up. Nothing was tuned.

| Commit | Turnaround p99 | Close to publish | CPU a node |
|---|---|---|---|
| `2ad6f79` (0.5.0) | 17.4, 17.4, 15.1 s | 0.58, 0.51, 0.46 s | 31.1, 28.7, 26.2 s |
| `1156276` | 17.6, 17.5, 16.0 s | 0.71, 0.92, 0.79 s | 30.0, 28.4, 27.7 s |

Each pair differs by 0.2 to 0.9 s, which is less than the runs of one commit do. The steady part is about 0.3 s after the close, where every start is now measured.

The stand-in hides most of that cost, since it has 28 small matrices for 32 cores. It grows with the matrices and with `max_rank`:
[its own entry](bugs/start-only-likely-within-a-unit.md) has it for one matrix, and [one small node](bugs/slow-readers-stop-uploads.md) took over five times as long at 256.

A last series was of `3653904`, which also watches every read of a blob. The VM waited 18 to 260 s a run for its host's cores, so only the pairs compare.

| Commit | Turnaround p99 | CPU a node |
|---|---|---|
| `2ad6f79` (0.5.0) | 20.9, 23.0, 16.9 s | 31.9, 33.5, 29.0 s |
| `3653904` | 21.8, 24.8, 18.3 s | 34.6, 35.8, 31.4 s |

That is 4% to 8% more time, and about 8% more CPU, in every pair. Which fix costs it was not traced.

An earlier series says little. 0.5.0 took 27.4, 17.8 and 50.0 s, and `eef0e23` 23.4, 17.7 and 17.9 s. In the first pair the VM waited 320 and 124 s for its host's cores.
The run of 50 s made 72 more calls and used twice the CPU time, and was not traced.

## Every cost of 0.6.0, as it was released

Some of these belong to mechanisms that 0.7.0 withdrew.

On one machine, [the stand-in](earlier-figures.md#050-on-one-machine) takes 4% to 8% longer than with 0.5.0. The full size has not been timed again.

- With one of three ledger members dead and another rebooted, rounds wait for the first or for an operator. They used to go on after 10 s.
  `--without` is refused while anything accepts connections on that member's ports.
- If two of three voters reboot while a `ledger.toml` lists five members, they wait for the other two or for `--without`. So does a ledger that was founded anew while the replaced hosts' still answers,
  until those are stopped. Undoing the replacement of an only member whose new host is silent needs `--without`. Where nothing shows whose data is later, a host that has returned and the true member both wait.
- Once a replaced address is used again, `ledger.toml` has an `edition`, which 0.5.0 refuses. Without a quorum, `status` takes up to 1.5 s longer.
- After `--accept-ledger`, a disk holds a model's unlisted files for a round or two more, or ten minutes if they fill it. After an acceptance, or an outage of all nodes in which no two clocks agree, a timed round can last one period more.
- Files that hang hold work up once, for 10 to 26 s with 8 threads and longer on a slow disk, and can cost a worker process until a restart. A read of over 2 MiB is copied once more.
- A fact takes 16 bytes more, and an ended token leaves a small key or two for good. An idle node writes to the ledger once a second, and syncs a byte to its disk and reads a block every 2 s.
- A drain reads each blob three more times. On tight disks, blobs stay at two copies.
- A push hashes its files, and waits for its disk before it sends. A pull copies pieces that it used to map, and hashes the base that it writes.
  A pull of 28 matrices peaks at 610 to 766 MiB, against 603 to 924, and a second at 906 to 971, against 807 to 924 (five runs each).
- A push at rank 0 takes 0.3 s more CPU, and 3 to 4 s if it looks like a borrowed start. A site that goes back to an earlier seed and trains much longer needs `--assume-start`.
- The merger makes and measures the start of every rank. For a matrix of 4096 x 4096 in bfloat16 that takes 1.1 s of CPU after the close at `max_rank` 64, and about 14 s at 256.
  On one node of 512 MiB, a round of 62 matrices of 1024 x 1024 at `max_rank` 256 took 116 s, against 21 (one run each, on a busy machine).
  In float32, a matrix whose head is nearly as large as its weights gets a dense base, or starts a new head.
- A member whose machine was off during a change of voters rejoins, and needs the current `ledger.toml`. If a quorum needs it while the replaced host is silent, it waits for `--without`.
- After a power cut just after a promotion, the quorum may need the new member. A member that is leaving no longer guards against most disks going back to the moment of its removal.
- A copy that was set aside is not used while its folder cannot be synced, even if it is the last. A full node is sent a piece twice.
- Members that return after a recovery with writes that it lacks wait for an operator, and so does one with a lasting bad sector. A ledger of one member starts 5 s later after a reboot.
- When fewer than two nodes have room, blobs can go from three copies to two. A node of 16 GiB reads 4 large matrices ahead of the close, in place of 8.
- With large matrices a node converts one curl push at a time: 32 pushes to float32 matrices of 4096 x 4096 took 71 s and 596 MiB, against 21 s and 4,155. On a tight disk, a site may have to send pieces again.
- A site polls for 20 s at most, so a node at which over 2,000 sites wait gets more polls. `pull.tar` reads each coded grid once more.
- A push that names a copy of the base rebuilds every matrix, on one core. A push that the site itself refuses asks the cluster first, so in an outage it is "unavailable".
- A right base can look stale, and then needs `--assume-start` or a new load: one that is kept in memory while something reads another pull's, or one that is read in a container or on another machine after the host read an earlier one.
- While too few nodes can store, sound nodes fail `/ready` too, so a balancer sends them no pulls. On a free-threaded Python, rounds took about 17% longer, in runs on a busy machine.
- The ledger keeps about 100 bytes more a site, 25 an upload, up to 24 kB a model, and 40 bytes for each of a private site's last 64 budgets. A node keeps digests of the newest 20,000 tokens of deleted models, in 2 MB.
- A push above rank 2 reads each head once more, and a workspace keeps up to 64 samples of starts, of about 450 KB each.
- With `data_seed`, a Trainer draws other dropout masks from round 2.
- Two privacy budgets of earlier releases on one machine can pass for one.
- A `Learner` hashes its frozen tensors, at 0.2 s of CPU a GB for each push and load, and 0.9 s a GB for matrices that a version changes.
- A sum whose terms cancel, or whose matrix has a side of 16 or less, is made again in float64. An untrained matrix's patch is up to 1.6 KB, where it was 5 bytes.
