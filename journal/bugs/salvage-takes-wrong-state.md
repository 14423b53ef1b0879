# A partial snapshot left a model out, or kept a sealed upload

**Found by:** a model-run test of the operator's tools. It read both from the code.

**How it showed:** With its newest version unreadable, a model was left out if each earlier snapshot had a damaged blob of any model. An upload that was copied before a seal was listed again after it.

**Cause:** Earlier snapshots were judged whole, and by their files' sizes. A sealed upload counted as lost.

**Fix:** The run reads that model's own blobs, from the newest state back. It does not look for sealed uploads.

**Test:** `test_a_model_that_cannot_be_read_stays_as_its_last_sound_snapshot_has_it` and `test_an_upload_that_was_copied_before_its_seal_is_in_no_later_snapshot` in `tests/ops/test_backup_faults.py`.
