# A round that was ahead resumed the last round's checkpoint

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** With `overlap=True`, round 2 resumed round 1's `checkpoint-50`. Its upload was verified, and took back a part of round
1's steps on 39 records.

**Cause:** Such a round still has the old start, so the checkpoint's proof held. The checkpoint less the pushed values was then carried as
work.

**Fix:** The callback refuses to resume in a round that is ahead. Without the callback, the verifier tells that the run went on from a
checkpoint. Those steps are neither saved nor carried, and the round begins again from its version, which refuses the checkpoint.

**Test:** `test_a_round_that_is_ahead_cannot_resume_the_last_rounds_checkpoint` in `tests/train/test_unsent.py`.
