# Late work was claimed after the targets had changed

**Found by:** a model-run test of the clients.

**How it showed:** `train` missed a round, and the admin set other targets. The next round was cut to one step of 8 records, and claimed 200.

**Cause:** Only the matrices of both sets were carried, but the claim and the progress were carried whole.

**Fix:** If the targets differ at all, the shared matrices keep their work, and the claim and the progress begin at zero.

**Test:** `test_late_work_on_other_targets_neither_shortens_the_round_nor_is_claimed` in `tests/train/test_overlap.py`.

**Cost:** The shared matrices may hold more steps than the upload claims.
