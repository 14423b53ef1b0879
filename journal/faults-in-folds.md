# Faults in folds

A [fold](fold.md) makes a version's residual after its publish. Its author had tested it in chosen scenes. Neither harness reached it, because their matrices were too small or too thin to be deferred.
This note is about the search for faults in it, by someone who wrote none of it.

## What is promised, and what checks it

| Promise | Check |
|---|---|
| A start has the same bytes before and after its fold, and keeps promise 6. | A newcomer with an empty folder pulls each version again after its export. That is compared with pulls which ended while a node still said that the fold was under way. |
| Exports are exact, and wait if they must. | Each version's float64 export is held against the check's own sum. Every other export is put off, so that a round can close under a fold. |
| Uploads stay until the fold has ended, and any node can repeat it. | The policy keeps no uploads, and two rounds must pass without the node that was struck. |
| The first recorded fold wins. | All nodes must name one exact manifest for a version, and none may call an ended fold under way. |
| Holds, exclusions, rollbacks, backups and recoveries work with folds. | The simulator's admins, the load `governed-folds`, and recoveries in the phase `folding`. |
| A resumed watch never goes on in another history. | Members are restarted and rolled back under nodes that keep running. |
| Batches lose no acknowledged upload. | `mixed.sh`, whose verdict fails if no batch was sent. |

Reads within a zone, third copies after a zone's loss, a resume's questions and callers without a token have only their own tests. No run here has zones on real processes, or a flood.

## On real processes

    tests/independent/folds.sh 1 folds/

The product was that of `a7264a1`, and a little earlier for etcd's first three rows. The nodes run with their defaults. One matrix is 1536 x 1376, either whole or in three tiles. The first node to reach a step stops itself there, and the fault follows.

| Fault, at each of nine steps | Versions on etcd | On SQLite |
|---|---|---|
| The node is killed | 48 | 44 |
| It is paused | 44 | 36 |
| It is cut off | 54 | 36 |
| The power of all hosts is cut | 34 | with the ledger's faults |
| It comes back on an old disk | 36 | 40 |
| It comes back on an empty disk | 30 | 43 |

On etcd an old or empty disk follows a power cut of all hosts, and has the ledger's member on it too. On SQLite the nodes share one disk, so it follows a kill, and a node that is cut off still has the ledger.
Three more runs had 140 versions: nine restarts of members under running nodes, three of them on old disks, eight recoveries, SQLite's power cuts, and nine faults on five hosts.

Every verdict held. In all, there were 585 versions, each deferred with a spill, 2,656 acknowledged uploads, and 2,636 starts from before a fold.
The worst export was off by 5.8e-8 where 1e-6 is allowed, and the worst start by 0.96 units.
A run of `governed-folds` had 14 faults and 35 versions, with 17 folds, 13 held versions, 5 rollbacks, 24 audits and 7 restores. It held too, and so did `walk`.
At `16dd957b`, the five hosts, the old disks on etcd and `walk` held again. At `0494a1fa`, `mixed.sh` held, with 197 versions, 3,516 acknowledged uploads and 1,086 batches.

## In the simulator

    python -m tests.simulation seeds --folds --shards

Of 520 seeds with folds and 100 without, none broke a promise. In 120 of the first, heads were also given up, attempts failed and sums had to give way.

A fold is charged as today's dense work, a deferred result as a fifth of that, and a baseline as a tenth. Timed scenarios defer nothing unless they are given `fold_small_matrices`, since their matrices are scaled down.
Planted bugs show that the seeds can fail: a version without its spills gives wrong starts, and a repeated fold that misses an upload gives inexact weights.
A third, which expires a fold's uploads, was found too. That took up to seven minutes, so it is left to its scene in `test_folds.py`.

## What went wrong, all in the checks

- **The first load had no spills.** Its steps were so small that the head took up nearly all of them. The verdict now fails without a spill, and the steps leave several units.
- **Most traps never sprang.** Other faults kept the rounds from their folds, so 200 seeds had 82 faults at a step. An episode now waits for its trap, and 120 seeds had 128.
- **Rounds without a pause never gave a blob its third copy.** That copy waits up to 120 s for room, and each blob had expired by then. The check waited for it in vain, so the load now rests during a repair.
- **A newcomer with one URL** waited for the node that was away, and the load for the newcomer. It is given all of them now.
- **Six fixed seeds had to have six spills,** and a change to the nodes left them four. The test now takes further seeds until it has as many.
- **A fold without a grid seemed to lose its residual.** The patch that made it skipped `for_later`, whose pass is what packs the residual. No path of the product skips it. But the packer stored zeros without a word, and now refuses.

## After the last fixes

`tests/independent/folds.sh 101` ran whole at `0c12917f`, beside the test suite. All 16 runs passed, with 2,791 acknowledged uploads.

## The fault tests that were changed beside the fold

| Test | Finding |
|---|---|
| Callers without a token | It waited 10 s where it had waited 3. The answer takes 2.0 s even on a crowded machine, so it has 3 s again. |
| `Scene.unlock` | It approved all rounds, which would hide one that is held for nothing. It approves what `status` names again. |
| The bound on loose rows | It is tighter, but no longer demanded any rows other than receipts. It does again. |
| A deletion by an earlier release | Every round is now held, which includes those that the log had shown. The test had dropped the migration, and runs it again. |
| `test_lost_rounds.py` | It is stricter. Its new wait for third copies is right, since two disks may only be lost after those. |
| `walk.py`, and one URL for the sites on SQLite | The first follows the manual, and the second is stricter. |
