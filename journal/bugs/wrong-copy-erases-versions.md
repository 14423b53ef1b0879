Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# Some wrong copies of the ledger erased the newest versions before the right one could be tried

**Found by:** a model-run test of backups and accepted ledgers, and for the last case a model's reading of the rules.

**How it showed:** Within seconds of `--accept-ledger`, the model's newest versions were gone from every disk, or from every note, and the right copy could not bring them back. The wrong copy was one of these:

- from a history that an earlier acceptance had left, at a higher version than the true one;
- from the middle of a restore, in which the model is unfinished;
- from the cluster before a restore on empty disks, with or without the model.

**Cause:** A note kept a model only if the accepted ledger had it at a lower version, and the sweep deleted every unlisted file up to the ledger's version. A node cannot tell whether such a copy is the wrong one.

**Fix:** It need not tell. The note also keeps a model if the ledger lacks one of its forks, or has it unfinished without a newer deletion. The node deletes no unlisted file of a model that its note keeps in this way, and none at all
until it has read the note. That ends when the model moves on: it has published a version and accepted an upload, or has published two. One version is not enough, since the copy may have had every upload for it.
No node logs the acceptance of another cluster's ledger, so there each notes the version that it found. If that ledger has the model as deleted, its files stay for ten minutes, as for any model that a ledger lacks.

| Also weighed | Why not |
|---|---|
| Resume from the note in each of these cases | The higher copy, or the other cluster's, may be the right one |
| Spare the files for ten minutes only | Rounds that close by command leave far more time, at no cost |
| Spare only the versions that the note lists | The right copy also needs its uploads, and a note can be a second old |
| Spare them on a full disk too | The model might never move on. There they go after ten minutes |

**Test:** `test_a_wrong_copy_of_any_kind_leaves_the_files_and_the_note_for_the_right_one` and the four after it in `tests/rounds/test_resuming.py`.
`test_the_ledger_of_the_cluster_before_a_restore_erases_nothing` in `tests/ops/test_remembering.py`. They replace an expected failure which asked that the note's version be listed in the other cluster's ledger, only so that its files would stay.

The first form of this fix [froze the note, and missed three cases](note-stays-behind-a-new-version.md).

**Cost:** After an acceptance a disk holds that model's unlisted files for one or two more rounds.
