# A recovery called expired files lost

**Found by:** a model-run test of the operator's tools.

**How it showed:** After a recovery from a copy that was one round old, `audit` failed, `blobs_unreachable` was 2, and a drain
never ended.

**Cause:** The copy still listed uploads that the later history had let expire. Past `keep_versions`, it listed such a version too.

**Fix:** The new ledger drops each upload to a published round that a later history has deleted. That takes the place of the
[narrower rule for erased uploads](recovery-lists-erased-upload-again.md). It also drops a version that expired there, if some
of its files are gone and only `keep_versions` would keep it. `recover` names it, and [drops none while a node is silent](recovery-unlists-a-silent-nodes-version.md).
The newest, a pinned and the best version stay listed, since their loss is real.

**Test:** `test_what_has_expired_since_a_copy_does_not_count_as_lost_after_a_recovery_from_it` in `tests/recovery/test_admins.py`.

**Cost:** An expired upload is dropped even if some node still has it, so that round cannot be recomputed.
