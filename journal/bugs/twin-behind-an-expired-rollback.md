# A repeated round is not flagged once the rollback before its twin has expired

**Found by:** a model-run test of the operator's tools.

**How it showed:** The earlier version was pinned, and the two differed by one site.

**Cause:** A version's start is followed only through versions that are kept.

**Fix:** Each version notes its start when it is published, and a rollback notes where its weights first appeared. For a version of an earlier release the
chain is followed as before, and also through the lasting record of rollbacks. Those releases kept no record of a discard.

**Test:** `test_a_repeat_is_flagged_after_the_rollback_before_its_twin_has_expired` and the two after it in `tests/rounds/test_exposure.py`.

**Cost:** One more field in a version's entry, which earlier releases pass over.
