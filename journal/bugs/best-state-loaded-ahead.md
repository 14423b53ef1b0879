# A loop's best state took back steps that had counted

**Found by:** a model-run test of the clients.

**How it showed:** A loop with `overlap=True` loaded its best state before each push. In round 2 that was one from round 1, and the verified upload undid a part of round 1.

**Cause:** [The earlier guard](checkpoint-resumed-ahead.md) compared the checkpoint that the run had last stepped from. A load without a later step did not change that, and nor did a load of the version's own start.

**Fix:** A round that is ahead declares the pushed values as its start. The verifier records whether anything but steps has changed the adapter since. If so, nothing is saved or carried, and the round begins again.

**Test:** `test_a_state_from_before_the_last_push_is_not_carried` in `tests/train/test_unsent.py`.

**Cost:** A loop that goes back to a state of this very round, before its version has come, also begins again.
