Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# Accepting a wrong copy of the ledger and then the right one stranded the model

**Found by:** A model-run test of the changes to the ledger's recovery, before their release.

**How it showed:** The model fell from version 8 to version 2, whose blobs were gone.

**Cause:** A node's note forgot the acceptances that the wrong copy lacked. The right copy had one, which then passed for a
decision made since, and a late node leaves those alone.

**Fix:** A note keeps every acceptance that it has seen.

**Test:**
`tests/deploy/test_abandoned_recovery.py::test_the_right_copy_is_resumed_though_it_has_an_acceptance_that_the_wrong_one_lacked`

**Cost:** One line in each note for every acceptance, for good.
