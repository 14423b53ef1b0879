Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# The first node to accept a ledger decided its version

**Found by** a model-run test of the ledger and the operator's tools.

**How it showed.** A node that had missed two rounds accepted an old copy first. The model resumed at version 7, though two nodes had noted and stored 9.

**Cause.** The later nodes took 7 for the copy's own version. It was among those that they kept, so they left it.

**Fix.** A resumed round records the copy's version, and later nodes judge by that. An upload that has been accepted since the recovery settles the
matter, because moving on would drop a receipt that was given after the loss was accepted.

**Tests.** `test_a_model_resumes_from_the_newest_version_that_any_node_noted` and
`test_a_late_node_does_not_undo_an_upload_that_was_accepted_since_the_recovery` in `tests/rounds/test_resuming.py`.

**Cost.** None.
