# Steps on an answer were sent after it was marked

**Found by:** a model-run test of the clients and connectors.

**How it showed:** Answers got `"weight": 0` between SIGTERM and a restart. The version held steps on 169 of those 750.

**Cause:** Saved work was matched with the records' tokens alone, and a running `train` compared only their messages.

**Fix:** Both include the marks.

**Test:** `test_an_answer_that_is_marked_after_its_step_is_not_sent` in `tests/train/test_claims.py`.

**Cost:** Unsent work that an earlier release saved is trained again if the file has marks.
