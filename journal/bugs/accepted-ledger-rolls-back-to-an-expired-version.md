Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# An accepted ledger was left rolling back to a version that had expired

**Found by:** a model's reading of the rules for accepting a ledger, and then shown by a test of those rules.

**How it showed:** The copy was made during a rollback, whose target expired once it was published. The model went back to that closed round, and the target was taken off its list, so the round had nothing to publish.

**Cause:** Only the versions from the copy's newest on had to be kept for the copy to stand.

**Fix:** The target of its rollback must be kept too. Otherwise the model resumes from the newest version.

**Test:** `test_a_model_resumes_if_the_copy_was_rolling_back_to_a_version_that_has_expired_since` in `tests/rounds/test_resuming.py`.

**Cost:** None.
