# An old node's note undid a restore

**Found by** a model-run test of the operator's tools.

**How it showed.** A cluster was restored from a backup and ran on. A node came back with its old disk and was started with `--accept-ledger`. The model
jumped to the abandoned version 14, and the versions and the upload since the restore were erased.

**Cause.** A note was matched to a model by name and id, which a restore keeps. The restored model passed for an old copy.

**Fix.** A note says in which cluster it saw each model, and after how many deletions. A model in another cluster, or deleted since, is left alone, except that
ended tokens stay ended. For a note of an earlier release, the witness beside it gives both. The log's `restore` line would have done for new notes only, and is trimmed in time.

**Test.** `test_a_note_from_before_a_restore_does_not_undo_it` in `tests/rounds/test_resuming.py`.

**Cost.** None.
