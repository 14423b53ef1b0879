Superseded by [snapshots](../backup-snapshots.md). A run no longer decides whether it may replace the last backup.

# A backup overwrote an earlier release's folder once a ledger had resumed another history

**Found by:** a model-run random test that imitated an earlier release's ledger, and then shown with the real 0.4.0 and 0.5.0.

**How it showed:** Under 0.5.0 a folder and a copy of the ledger were made at version 2. An older copy was accepted, and the model went on to
another version 7. Then the copy from version 2 was accepted, by either release, and the model resumed at that version 7. `backup` exited with 0, and deleted the only
version 2 of the first history.

**Cause:** Those releases list no forks, so the log and the figures of the last 200 rounds decide. A resumed model had both from the
ledger's copy, which was of the folder's own history. So the log had no line of the fork, and the figures agreed.

The imitation had no figures, and also put disks back, so it passed more folders than the real releases do.

**Fix:** A model resumes with the figures of the note. Those from before an acceptance that the ledger lacks are left out, since an earlier release may have taken them from a copy.
For a folder whose version an earlier release published, and that has expired:

- Equal figures prove nothing after a ledger was accepted at a later version, unless this release had published by then.
- Without figures, any acceptance at the folder's version or later refuses it. So does any at a later one, for the uploads of its open round.
- The means of the sites' metrics must agree too. They are kept for the model's life, and so show disks that were put back long ago.

**What stays open:** An earlier release's disks are all put back to before the folder's version. That folder then rests for over 200 rounds, and the sites reported no metrics in the round of its version.
The cluster now has the same facts of that version as if nothing had been put back, which is none. To refuse there would refuse every old folder after an upgrade.

**Test:** `test_an_earlier_releases_backup_is_not_replaced_once_a_ledger_has_resumed_another_history` and the one after it in `tests/rounds/test_resuming.py`.
`test_nor_where_its_disks_were_put_back_and_the_figures_are_gone` in `tests/rounds/test_restoring.py`, whose case without means is expected to fail.

**Cost:** In the first two cases a folder of the cluster's own history is refused too, as nothing tells it from the other. The way out is a new folder.
So is a folder with an earlier release's uploads, once their round was restored from a later backup and has expired: the last test in `tests/rounds/test_restoring.py`, which is expected to fail.
