# A paused node published a restore that had no facts

**Found by.** A model-run test of backup and restore.

**How it showed.** As in [the partial restore](paused-node-finishes-partial-restore.md), but the second restore was cut
before its last request. The model went live with no versions, and `status` failed for the whole cluster. The next
`backup` then replaced a good index with one that could not be read, so the folder could not restore its other model
either.

**Cause.** The same on the node. In the client, a snapshot was checked when it was read back, but not before it was
written.

**Fix.** The same on the node. `back_up` checks every model of a snapshot before it touches the folder, and again before
it writes the index. `restore` checks only the models that it is asked for, so a folder that 0.5.0 has spoilt gives up
its others with `--model`.

**Test.** Those of the partial restore, and `tests/ops/test_backup_faults.py`:
`test_a_faulty_snapshot_does_not_replace_the_last_backup`.

**Cost.** Nothing.
