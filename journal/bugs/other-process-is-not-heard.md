# Under DDP, only the saving process was heard

**Found by:** the new tests of sharded models, run under ZeRO-2.

**How it showed:** The second process had a hook that changes the answers, and warned that it was unverified. The first saved a verified proof, and the upload was merged.

**Cause:** The processes exchanged verdicts only for a sharded adapter. Copies average their gradients, so each one's fault is in all.

**Fix:** Processes that begin at the same factors leave their objections in the group's store. Each reads them at its second step and at each proof.

**Test:** `DDP, hook that acts` and `DDP, patch that acts` in `tests/verify/cases.py`.

**Cost:** Nobody waits, so a process without the verifier is not missed, and a save just after the first step can come before an objection.
