# Shards, the new merger and batches under faults

A model that had written none of [the shards](shards.md), [the repeats](repeating.md) or [the batches](upload-batches.md) read them for holes, ran them under faults,
and compared the fault tests with their earlier forms. The verdicts here are that model's. No run lost an acknowledged upload, counted one twice or published a wrong version.

## What was wrong

Each of these stopped a round for good. All three were found by reading, and then shown by a test. No seed found one, since the seeds' models need no memory and never give up a head.

| Fault | Cause and mend |
|---|---|
| A model was created, and no node ever began one of its shards | The check at creation and the scheduler had a formula each for "it fits". They differed where sums are large and finishing is small: at first for 262,144 x 5,376 at rank 16 on nodes of 4,244 to 4,860 MiB, and after a change to the plan for groups of 128 x 512 matrices on 662 to 686 MiB. The scheduler now uses the check's formula |
| Nobody repeated the head of a node that was stuck, but kept its lease | Tiles that waited for the head filled the memory, and further tiles waited for that. Those had summed nothing, so their node never counted as idle. They no longer count |
| A held version's lost tile could not give up its head | Held heads were protected from late mergers. But another node's sums round differently, so a head that only just passed can fail. They are now protected only while the version is whole |

## What held

The patch `every_rare_path_of_a_merge` makes every head differ from its last making, and has one attempt in ten give up its head, one doubt its sums and one fail.
It leaves room for two shards' sums, keeps every result at hand, and sends every upload in a batch. Ten of its seeds now run with the tests.

| In the simulator | Runs | Failed |
|---|---|---|
| Combined faults on tiles and groups, from seed 700,000 | 300 | 0 |
| With that patch and 12 sites: 102 heads given up, 3,206 uploads that shared a batch, 4,612 writes that shared a transaction | 60 | 0 |
| With that patch, half of them with a `sample`: 389 heads given up | 200 | 0 |
| Three drawn faults in a rush of 200 sites, and then the merge and all copies | 120 | 0 |
| Between a head and its last tile, on 1, 2 and 4 nodes: the model deleted and made anew, every copy of the heads removed, the heads given up | 9 | 0 |
| A rollback at that moment, with and without giving up heads. Only weights and starts were judged | 6 | 0 |

The independent check ran on real processes with TLS, etcd and disks that lose unsynced writes. Its models were cut into tiles, and its nodes kept every result and batched every upload of up to 512 KiB.

| Part | Faults | Acknowledged | Versions | Worst error | Broken promises |
|---|---|---|---|---|---|
| `plain`, after the mends | 18 | 439 | 47 | 1.4e-7 | 0 |
| `governed` | 14 | 394 | 34 | 1.5e-7 | 0 |
| `large` | 8 | 96 | 21 | 1.5e-7 | 0 |
| `etcd-3`, with four recoveries, two of them from a node's note | 9 | 291 | 31 | 1.3e-7 | 0 |

One new schedule of `tests.faults` with `--shards --admins` survived its 27 faults too. No real node was short of memory in these runs, and no real batch was full.

## Seed 308

It fails with "shut out". One of three nodes has its link slowed to 71 kB/s. A cluster of three lets no slow node step aside, and a client leaves a node only when that is silent.
So one site missed five closes, and then the harness held all sites back for 30 s, since its own export was on that link too. Nothing was lost.
The weakness is older than shards: with that fault on twelve seeds, 0.6.0 published 128 versions in all and this code 168. It was [mended later](bugs/slow-node-among-three.md).

## The changed tests

| Test | Verdict |
|---|---|
| `test_an_approval_waits_only_for_a_quorum` | Looser, since its clock began only after the merge, when the cut was already known. It now waits for the hold, cuts, and times the whole call |
| `test_damaged_copies_in_a_batch_keep_no_other_upload_from_its_third` | It had stopped asking for three sound copies in the end, and asks again |
| `test_surviving`'s memory limit | It rose from 640 to 672 MiB, and is back |
| `test_surviving`'s witness | It may now take 10 s. A failed save was always retried only after a second, so the old line passed by the length of a round |
| `test_heads` | It no longer imported, and has its assertions as they were |
| `test_heirs_stop_asking`, and the long absences in `test_witness` | Stricter |
| `test_covered`, `test_nodes_fetch_the_results`, `no_duplicate_check`, `one_merger`, `publish_past_a_stuck_matrix` | The same faults and checks. Only what holds the moment open has changed |
| The simulated watch, which hands over all that has come | As strict: no other task ever ran between batches that were already waiting |
| `test_covering`, and the tests of `MergeWatch` and of owners | Their cases are in `test_repeating` and `test_shard_assignment` |
| `test_one_of_many_racing_writers_wins` | It took a timeout for a failure, though the ledger's contract allows one, and met one on a machine loaded several times over. Writers now ask again for up to 60 s. If none times out, the check is as it was. The reviewer made this change, and nobody else has checked it |
