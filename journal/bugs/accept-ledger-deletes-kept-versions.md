Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# Resumed versions expired at once under the copy's policy

**Found by** a model-run test of the operator's tools.

**How it showed.** `keep_versions` had been raised after the ledger's copy was made. Two seconds after `--accept-ledger`, 8 of 17 kept versions were erased from every disk.

**Cause.** The versions came from the note, and the policy from the copy.

**Fix.** The write that resumes a model raises `keep_versions` and `keep_uploads` to the note's.

**Test.** `test_resumed_versions_are_kept_by_the_policy_that_they_were_kept_by` in `tests/rounds/test_resuming.py`.

**Cost.** None.
