# A backup saved nothing if a blob became unreadable as it ran

**Found by.** A model-run test of backup and restore.

**How it showed.** An upload's holders died as the run began. It exited with 4, which means that all else is saved, and
the folder was as before. A lost upload whose copy in the folder was damaged, or a pinned version with a lost piece,
failed every run for every model.

**Cause.** Only an expired blob led to a new snapshot. Any other failure ended the run.

**Fix.** A blob that cannot be read leads to a new snapshot, in which the cluster usually lists it as lost. After a
second failure the run goes on without it. An upload is then listed as lost, and an old version is left out. A model
that lacks its first or newest version stays as the folder had it, and its new log lines are held back, since the next
run needs them to explain its changes. Files of a version that is left out stay, as the cluster may lose them next.

**Test.** `tests/ops/test_backup_faults.py`:
`test_all_else_is_saved_if_an_upload_is_lost_during_the_run_or_in_both_places` and
`test_a_lost_version_does_not_keep_the_rest_from_being_saved`.

**Cost.** Up to twice the patience for each blob that the cluster lists and cannot read.
