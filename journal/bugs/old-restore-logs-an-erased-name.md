# The restore of a deleted model put another model's erased site back into the log

**Found by:** a model-run test of the operator's tools.

**How it showed:** On a new cluster, `restore --model` took an old snapshot, whose log named a site that was erased later. No restore warned of it.

**Cause:** Only the cluster and the chosen snapshot were asked for erasures.

**Fix:** A line keeps its hash through an erasure, so the restore takes each line as the newest later snapshot has it. That also covers the sites of deleted models, whose marks no snapshot holds.

**Test:** `test_the_restore_of_a_deleted_model_brings_back_no_name_that_another_has_erased` in `tests/ops/test_backup_faults.py`.

**Cost:** The restore of an older snapshot reads the newest one's log too.
