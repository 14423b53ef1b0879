# A repeated round is not flagged once the rollback before its twin has expired

**Found by:** a model-run test of the operator's tools.

**How it showed:** The earlier version was pinned, and the two differed by one site.

**Cause:** A version's start is followed only through versions that are kept.

**Fix:** Each version notes its start when it is published, and a rollback notes where its weights first appeared. For a version of an earlier release the
chain is followed as before, and also through the lasting record of rollbacks. Of a discard that has expired there is only its line in the admin log, so that is read too. A line from before a restore
to a lower version, or from an earlier model of that name, does not count. The log has its last 10,000 lines.

**Test:** `test_a_repeat_is_flagged_after_the_rollback_before_its_twin_has_expired` and the three after it in `tests/rounds/test_exposure.py`.

**Cost:** One more field in a version's entry, which earlier releases pass over.
