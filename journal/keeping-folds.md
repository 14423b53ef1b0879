# Keeping data while a fold is under way

## The problem

Until its [fold](fold.md) has ended, the newest version's exact weights rest on its uploads and on its parent. Everything that copies, deletes or checks data had assumed that a published version stands by itself.
Each of those parts was run with a fold held back, in the simulator or on a real node. This is what the code did then.

| Part | With a fold under way |
|---|---|
| A recovery from that moment, after the fold had ended | It struck the fold's uploads from the ledger, as "deleted on purpose", and left out the fold. An export then waited without end. |
| The same, after an erasure | It took the later version's record, which names the fold, without listing the fold's files. The sweep deleted them. |
| A site's `--lora`, where the fold made no grid | It lacked the residual, and said nothing. The error was 3.9 units in the last place, where a start may have 1. |
| A backup | It needed a moment at which no model folds. With two models that take turns, it gave up after 602 s. |
| An erasure | It answered `busy`, so the client gave up after 20 times its patience. |
| An erasure of a site whose lost upload was dropped | It deleted the only record that the upload was set aside, so the fold counted as stuck. The erasure now deletes that upload in the same write. |
| An audit | It passed a version that was published without its spills. It skipped the patches of any version whose parent had a fold, because it knew the parent by the wrong digest. |
| A lost upload | The model could only be deleted and restored, although every earlier version was whole. |

Deletion and retention were right, also with `keep_uploads` 0 and `keep_versions` 1.

## Backups

| Option | Why not |
|---|---|
| Wait for a moment without folds | With many models there is none, and one stuck fold stops every backup. |
| Take each model at a moment of its own | A site that moves between two models could be in both or in neither, and snapshots are compared by one position in the ledger. |
| Store the fold's uploads, and fold after the restore | Only an auditor may read uploads, and nobody may read sealed ones. An owner's backup would lack the newest weights. |
| Store the round as closed, before its publish | It needs the same uploads, and a second merge need not have the hash that sites have seen. |

The snapshot keeps its moment, and each fold is added once it has ended. A fold changes one field of one version and adds files. It decides nothing, so the result is the state of that moment with its work done.
If anything else in that version's record has changed, as by an erasure, the backup looks again.

Two things keep it from running after versions that expire. All other files are copied before the wait, and each fold's as soon as it ends. And the snapshot leaves out a parent that only the fold keeps, since that goes the moment the fold ends.

On three real nodes, with three models that made rounds every few seconds and one node killed midway, six backups took 1.6 to 5.7 s each. All three models were folding as five of them began. The last three were restored, and every export was exact.

A stuck fold counts like a newest version that cannot be read: that model stays as its last snapshot had it, and the command exits with 4. So no restore ever meets a fold, and the restore's code did not change.

## Recovery

A fold takes the place of its inputs, as a rewritten volume does of its earlier file. So a candidate takes over the fold that a later history has ended, with its files. It repeats the fold only if one of those is missing and the inputs are not.
If no later history still has the version, its uploads stay listed. Then any copy that is left is used, and the others are named as lost, by the recovery and by `status`.

A repeated fold may have other bytes, so the file `fold` may be cached only under the exact manifest's own digest.

## A site's adapter

The fold's grid is nearer to the residual than the start's, so it is used wherever the manifest shows that each tile has one. Otherwise the export takes the start's grid and spill, which keep promise 6.

## A fold that cannot end

A rollback needs nothing of the lost version but its heads, so it can go on. Two questions were left.

*When may it skip the fold?* Never by itself, and not while the holders are merely down, since the version would be lost for nothing. The admin's command records the decision in the round, and only if no node holds some input.
If the fold ends all the same before the rollback is published, the version stays.
That test was wrong both ways, and [the admin now decides](bugs/rollback-gives-up-a-fold-that-would-end.md).

*What becomes of the version?* If it were kept, it would have a start and no exact weights, and every reader of versions would have to know that. So the rollback's publish deletes it, with its uploads.
Only the fingerprint of its sites stays, since the next round starts from the same weights, and could give a site's update away beside it.
That fingerprint is of the sites' numbers. It was first of their names, as a kept version's is, but an erasure needs the receipts to change that.
So it kept a trace of an erased name, and the report missed that a round without the erased site gives its update away. An erasure that meets a stuck fold leads straight there.

*What else can be lost?* Each kind of blob was taken away in turn, which showed two faults.
A fold also reads its own version's heads, but did not count as stuck without them. So an export and an erasure waited without end, and a backup of all models for 30 minutes.
And a site asked for the manifest that it last saw, only to decide on a warning. If that was the lost piece, the site could not go on after the rollback until that version expired, which takes rounds.

## Wrong guesses

A first test dropped the spills of a usual move, and the audit passed. That was right: the merger makes a spill whenever its bound is in doubt, and those starts still kept promise 6. At three times that move they do not.
