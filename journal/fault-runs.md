# Fault runs

What [the two harnesses](../tests/README.md) found. Run the commands in a checkout, on Linux. `local` and `schedules` need root, nftables and iproute2,
and change only network namespaces of their own.

## Lost members and recoveries

    python -m tests.independent local --only etcd-3    # or etcd-5, etcd-grown or sqlite

Sites run rounds without a pause while hosts reboot, stay dead, are paused or cut off, and return with old or empty disks. `recover` runs after most members
are lost, and also on a working ledger: behind a partition, cut short, and twice at once. These figures are of commit `4aba7e6`. With 3 and 5 seats, half the
scenarios ran on etcd 3.4.23 and half on 3.5.16, and members were removed after 15 s. The grown ledger had `--faults dead_then_old --remove-after 300`.

| | 3 seats | 5 seats | Grown from 3 to 5 | SQLite |
|---|---|---|---|---|
| Scenarios | 21 | 21 | 2 | 16 |
| Reboots of a host | 42 | 68 | 6 | 2 |
| A member's data, or the ledger's file, rolled back; emptied | 9; 10 | 16; 17 | 1; 0 | 2; 2 |
| A node's data rolled back; emptied | 6; 5 | 6; 5 | 1; 0 | 2; 2 |
| Members removed; recoveries | 5; 8 | 5; 8 | 1; 1 | 0; 5 |
| Versions checked | 165 | 175 | 99 | 91 |
| Acknowledged uploads; **those lost** | 1,539; **0** | 1,682; **0** | 964; **0** | 845; **0** |

No promise was broken. The worst merge error was 1.6e-7, and the worst start 0.90 units in the last place. From healing to two more versions
took a median of 5.7 s, and 10.1 s at worst. The [journal](ledger-under-load.md) has the earlier runs.

## Power cuts on separate machines

`python -m tests.independent remote` ran [its three models](../tests/README.md#the-independent-check) at once from two VMs, against five servers of 2 cores
with TLS and etcd. Each VM sent to the other side at up to 200 Mbit/s, with a round trip of 20 ms. Faults came from outside the VMs, and a power cut
dropped whatever had not been synced. The figures are of one run of ten minutes, on commit `05a560d`.

| | |
|---|---|
| Power cuts of all five servers | 11, one of them with a ledger member's disk emptied |
| Power cuts of one to three | 3 |
| Cuts that met a merge; that met a push | 6; 8 |
| Other faults: two partitions, a pause, a slow host, and a kill of all worker processes | 5 |
| Versions checked | 170 |
| Acknowledged uploads; those that the admin set aside; **those lost** | 1,550; 111; **0** |
| Lossless uploads of 7 to 19 MB; rounded ones of 2 to 4 MB | 60; 70 |
| Uploads and approvals begun without a quorum, and those that took effect | 20, 0 |
| Worst merge error, where promise 4 allows 1e-6 | 1.5e-7 |
| Worst start, where promise 6 allows 1 unit in the last place | 0.95 |
| From the servers' start after a cut of all, to each model's next version | 5 to 15 s |
| Backups taken under the faults; those restored on another cluster | 34; 7 |
| Broken promises | 0 |

Then all five disks were emptied, a last backup was restored, and the power was cut at once. Every model came back with the same hashes and weights.
A second cluster, whose nodes never sync, lost its acknowledged uploads in the same cuts, as it must.

A later run, on commit `51e7088`, had 14 power cuts and the same other faults, without the slow host or the second cluster. It broke no promise
over 203 versions, 1,861 acknowledged uploads and 8 restores, and the last backup again came back whole on emptied disks.

This command needs no VMs, and also cuts a site's power:

    python -m tests.independent local

It runs five hosts on one machine, each a network namespace with an ext4 image. They lose power alone and together, and are killed, paused,
partitioned, slowed, emptied and rolled back. It also follows [Deployment](../docs/deployment.md) behind haproxy, replaces hosts, restores a backup and recovers the ledger.

The figures below are from one run of each command, with etcd 3.4.23. Other work kept the machine busy. The combined faults are of commit `371abb7`, and the lasting ones of `05a560d`.

## Combined faults

    python -m tests.faults schedules --dir runs/ --admins --seed 7100 --seeds 2 --faults 60 --parallel 2

Each seed runs 3 to 5 nodes under one to four faults at once. A seed fixes the faults and their victims, but not the timing.
`--long-side 40000` makes the uploads megabytes in size. `python -m tests.faults tell-stories --dir stories/` aims thirteen more faults
at admins' changes, backups and restores, each at one moment.

| Faults | Kinds |
|---|---|
| Processes | kill a node, a member or everything; crash at a named step; pause past the lease; freeze a node so that it sees no hang-up; lose the ledger's or the storage quorum; skew clocks by up to 400 days |
| Links | two-way and one-way partitions among nodes, among members and between the two; lost replies to sites and to nodes; cut uploads; compaction under a stuck watch |
| Disks | empty or rolled back, of a node or a member; emptied under a running node; flipped bits; full; a node's reads fail for a while, or its reads and writes hang |

| Over the 2 seeds | |
|---|---|
| Faults that took effect | 114 |
| Broken promises | 0 |
| Other failures | 0 |
| Versions checked | 119 |
| Pushes done, refused, unknown | 520; 614; 100 |
| Pulls and plain downloads checked | 1,191 and 4,282 |
| Admins' changes, backups, restores | 684; 79; 32 |
| From healing to two more versions | median 4.7 s, worst 9.5 s, of 36 |

## One lasting fault

    python -m tests.faults schedules --dir runs/ --lasting --seed 4 --seeds 2 --parallel 2

Seconds from the fault until two more versions are out, with the fault still there.

| Fault | 3 nodes | 5 nodes |
|---|---|---|
| A node and the ledger's leader are dead | 7 | 7 |
| A node is paused | 5 | 6 |
| The ledger's leader is paused | 4 | 6 |
| The ledger's leader is cut off from the members | 4 | 5 |
| A node is cut off from the ledger | 5 | 8 |
| A node is cut off from its peers | 7 | 7 |
| A node's peers do not hear it | 7 | 7 |
| A node's links carry 8 kB/s | 6 | 7 |
| A node's disk is full | 3 | 3 |

The schedule also has a node whose disk hangs, and one whose disk cannot be read. Both are made in the node's calls on its blobs' files, not in the kernel.

## A second fault during a rejoin

    python -m tests.faults schedules --dir runs/ --rejoining --seeds 4 --parallel 2

A member's disk is emptied or rolled back. Within 2 s of its start, or once it is a learner, it is killed or cut off, another member is killed or paused,
or everything is killed. On commit `cef8e20` four seeds broke no promise in 20 such faults, 11 of which met a learner.

## 500 rounds

    python -m tests.faults rounds --dir rounds/

Four nodes, 7 sites and 4 small bfloat16 matrices, with a crash of a node or a member every 12 rounds. `--shards`, here and in a schedule, cuts one matrix into tiles and groups two. At the end every copy on every disk
is hashed. The run fails if memory, disk or the ledger grows by over 10%, 20% or 20% from its second quarter to its last.
The table and the plot are from commit b457fce, on a busy machine of 32 cores. At 48c47bfb, with `--shards`, the error was 0.14 and the three ratios were 1.019, 1.086 and 1.075.

| | |
|---|---|
| Merge error, as a share of what promise 4 allows | 0.15 at worst |
| Worst start of 3,822 pulls | 0.84 units in the last place |
| Copies or sites with different bytes | none |
| Memory, disk and ledger, last quarter over second | 1.061, 1.021 and 1.044 |

The memory is that of a node that never crashes, with its worker processes. It is about 143 MB at round 50, and 156 MB from round 250 on.
A node keeps the memory that it has freed, so that rises in steps with its busiest moments. With `--rounds 1200` the three ratios were 1.068, 0.954 and 1.005,
and the heap in use stayed at 18 MiB.
The ledger's figure leaves out the last 200 rows each of the log and of who counted. These sites send no
metrics, whose means add about 100 bytes a round.

![Error, memory, disk and ledger size over 500 rounds](promises.png)

At `b457fce` the long run's memory, disk and ledger grew by 2% to 6% from its second quarter to its last.
