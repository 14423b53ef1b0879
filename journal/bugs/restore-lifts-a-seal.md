# A restore lifted a later seal in silence

**Found by:** a model-run test of the operator's tools.

**How it showed:** A model was restored from before `--seal-uploads`. An auditor could read each new upload.

**Cause:** A restore writes the snapshot's policy.

**Fix:** A deletion records the seal, and a restore keeps it, as it does one in the model's newest snapshot. A warning was the other way, but a seal is easy to lift again, and a read cannot be undone.

**Test:** `test_a_restore_keeps_a_later_seal_and_its_lock_shows_as_a_stall` in `tests/ops/test_backup_faults.py`.

**Cost:** A new cluster cannot know of a seal that no snapshot has.
