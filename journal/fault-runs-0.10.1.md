# Fault runs of 0.10.1

The promises were checked by someone who wrote none of this release's source. All runs shared 32 cores with other work, at a load of 40 to 100 in the first pass and up to 490 in the second.

## What is promised, and what checks it

The brief's five promises are the manual's first five. The verdicts are those of `tests/independent/judge.py`.

| Promise | Verdicts or check |
|---|---|
| 1. An acknowledged upload is on two disks and in the ledger. | `durable`. Power is cut in the thread that has just had the receipt, and no site sends again. |
| 2. It counts once, a refused one never, and a site is told of an exclusion. | `once`, `refusals`, `guarded`, `set_aside`, `told` |
| 3. Versions are atomic, and only go forward. | `forward`, `not_early`, `one_chain`, `whole_start`, `held` |
| 4. The merge is within 1e-6, and rounded uploads state their error. | `exact`, and those of `rounding.py` |
| 5. A close or a lost quorum turns uploads away. | `closed`, `quorum` |
| 6. All hold the same bytes, and a start is within one unit. | `identical`, `whole_start`, `folds`, `repaired` |
| 7. Rounds go on without an operator. | `live`, `honest_errors` |
| No carried step counts twice. | Those of `overlap.py` |
| A backup holds one moment, and a recovery loses nothing unasked. | The restores of `governed`, `walk`, and the ledgers' faults |
| What earlier releases stored opens whole. | [A script](code/stored_by_releases.py) that uses only each release's commands |
| Access, privacy, proofs of the start, and limits | Only the scripts of earlier bugs, and the test suite |

The assumptions lost their clauses on standbys. The one on a ledger's earlier hosts now names emptied disks beside those that are rolled back.

**The power cuts were not of machines.** Each host is a network namespace with an ext4 image. A cut stops its processes, shuts the file system down without flushing the journal, takes the link down, and then kills them.
So all that was not synced is lost, which each run first proves on a file. The kernel stays up, and no disk's own cache is tried. Separate machines last lost power [at `798135ef`](promises-checked.md).

## Runs that passed

| Run | Commit | Versions | Acknowledged uploads | Worst merge error (limit 1e-6) |
|---|---|---|---|---|
| `plain` and `governed` on five hosts, seed 5601 | `229d0a81` | 79 | 813 | 5.8e-8 |
| 24 simulated seeds with folds, from 56000 | `229d0a81` | 159 | 380 | |
| `walk`, `plain`, `governed` and `etcd-moving`, seed 5301 | `65a8059b` | 133 | 1,316 | 5.7e-8 |
| `folds.sh 5201`, the 15 of its 16 runs that had time to end | `65a8059b` | 541 | 2,664 | 5.8e-8 |
| `walk`, `plain`, `governed`, `etcd-moving`, `crowded` and `tiled`, seed 4501 | `ae8b5be0` | 233 | 2,584 | 5.7e-8 |
| 60 simulated seeds with folds, from 45000 | `ae8b5be0` | 446 | 1,159 | |
| `folds.sh 4201`, 15 of its 16 runs | `03e50701` | 582 | 2,745 | 5.8e-8 |
| `mixed.sh 4401` | `03e50701` | 194 | 3,549 | 5.6e-8 |
| `plain`, `governed`, `large`, `outbox` and `etcd-moving`, seed 4301 | `03e50701` | 206 | 1,862 | 5.3e-8 |
| 26 recoveries of a lost or rolled-back ledger, seeds 4101 and 4102 | `47894899` | 166 | 1,968 | 5.4e-8 |

## Scripts of earlier bugs

All 395 scripts and cases ran once, without their controls. Three install other versions, so they installed first and then ran without a network, on `03e50701`, and were right.
Of the other 392, on `47894899`, 369 were right as they stood, 21 in a copy, and two fail.

| Why | Scripts | The copy |
|---|---|---|
| They stop at [the hold](rounds-that-come-back.md) | That note's seven, and `restore_resumed_after_upgrade_counts_twice` | Gives `--accept-exposure` |
| They import private modules that have moved | `deadline_reveals_a_record`, `linked_budget_spent_twice`, `private_extras_in_bfloat16`, `torchrun_one_gpu_for_all` | Imports them from their new places |
| They have a hook of their own | `trl_wrappers_pile_up`, `trainer_nests_forward` | Allows it |
| They correct a score without `turn` | `late_score_replaces_later_one`, `idle_models_with_best_take_the_whole_loop` | Sends one. The second also needs 100 threads, since crowded scores wait 2 s. |
| It sets up an old cluster with today's client | `lost_upload_gets_receipt_after_upgrade` | Uses the old commands |
| It waits for a silent member to lose its vote | `one_old_disk_revives_a_retired_ledger` | Does not wait |
| It expects a refusal at the push, which comes at the first step | `random_head_passes_with_task_type` | Takes either |
| It crashes by reading `current_round`, which now exists | `crashed_learner_is_listed_as_alive` | Reads another name |
| Its set-up met a 503 `busy`, in two of three runs | `blip_skips_start_check` | Asks again |
| It asks for a feature that is not built, and gets a clear refusal | `rows_of_new_tokens` | None, and it fails |
| Its wrong start is taken on trust, as [the promises say](../docs/promises.md#what-sites-say-and-do) | `only_first_shard_loaded` | None. It fails on `54fc1d94` too, and the verifier's tests have its case. |

The later passes used those copies, and were not whole. On `ae8b5be0`, 185 of 186 were right, and the other was that 503. On `65a8059b` 31 of 34 were right, and on `50ba33d2` 352 of 354 more, all but `only_first_shard_loaded`, `rows_of_new_tokens`.
The three on `65a8059b` failed in their set-up at a load of about 300, and gave no verdict: `slow_readers_stop_uploads`, `refuse_outliers_is_quadratic` and `idle_models_with_best_take_the_whole_loop`.

## Earlier releases, the README and the wheel

Ten releases from `9e8d54a` to `47894899` each stored two rounds of a 1536-wide matrix and half a third, on SQLite and on etcd. `47894899` went on from each, in place and from the backup.
Old versions kept their weights, a repeated push counted once, and the worst error was about 1e-7. Of the 20 runs, 19 passed, and one met the crash below. On `65a8059b` there was time for 14, of the newest releases, and all passed.

In a fresh clone of `65a8059b`, the README's federation, `train`, `make demo` and `make dist` worked. Its wheel ran the demo, and passed `plain` under faults.
The README's `simulate` ran to its end only on `03e50701`, in 18 minutes, with the model fetched beforehand. `make check` and `make test` were no part of this check, and the run of 500 rounds was given up at about round 130 for lack of time.

## What failed

**A client could crash after its work was done.** One `pull` printed its result and ended with a segmentation fault. The client's loop ran on in its thread while Python ended, and its next callback found no interpreter.
A timer and a slow C exit handler gave the same address every time, also on `54fc1d94`. That was mended in `f1607e07`, and the script then passed.

**Rounds were too slow beside a slow link, and the cause is not known.** That was `crowded` with seed 5601 on `229d0a81`, at a load of 200 to 300. A ledger host's link was cut to 500 kbit/s, and two rounds took just over the 90 s allowed.
The ledger's leader changed meanwhile. The round before the fault had taken 41 s too, which points to the machine, but other runs needed at most 28 s under that fault. The last round was published with all its 12 sites,
and its receipts and weights went unread. The same seed then passed once on the same source, at a load of about 30. That too points to the machine, and does not prove it.

Three runs failed by a fault of the check.

| Run | Cause | What was done |
|---|---|---|
| `walk`, seed 4301 | It cut a second host's power while the emptied host's member was still rejoining, as its own `status` showed. That is two lost members of three. | It now waits for the vote too, within the same 150 s. |
| `admin` of `folds.sh 4201` | An audit ran from 34.2 to 38.5 s, and a folder was emptied at 34.6 s. The audit named that host's copies, which was true. | Such an audit is excused if it overlaps that fault and names nothing else. Three new corruptions show that no other passes. |
| 40 recoveries under `folded`, seed 4502 | That load nudges the pulled factors, so its updates double every 40 rounds. In round 179 they passed `max_update`. The check's own arithmetic gave the refused norms. | Nothing. Its 178 versions were exact, and the load cannot run longer than that. |

## The two stuck runs of 0.10.0

**The node that ended without a word is still unexplained.** It did not recur in 46 recoveries of a SQLite ledger under folds, nor in the runs `ledger-file`, and no node logged a crash.
The client's crash is not the cause, since the kernel logs that one. In the source we found no way for a node to lose its lock on SQLite's shared memory, whose truncation would give a bus error.

**The refusal of `recover` can be made, but did not come by itself.** If the nodes' watches show nothing for the last 0.1 s before all members are killed and rolled back, a node has the answer to a write that no copy holds.
`recover` then refuses in the same words, and lists "the last writes that node node0 saw, which no candidate has". That is right. It shows that the [earlier guess](fault-runs-0.10.md#runs-that-failed) suffices, and not that it was the cause.
Unaided, it came in none of 14 further rollbacks, and in none of 84 kills of all members under writes. Our guess that the pause between a watch's batches opens the gap was not borne out: with 0.3 s for it, 16 kills showed none.
