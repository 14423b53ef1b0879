Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Deleting the base to make room had an honest push refused

**Found by:** A model-run test of the changes to a site's client, before their release.

**How it showed:** A site that followed the manual for a small disk pulled the same version again, and its push was refused as
trained on an earlier base.

**Cause:** Weights that were gone were taken for unread.

**Fix:** They count as read if the same base comes again, or if their adapter was read.

**Test:** `tests/client/test_loaded_base.py::test_weights_that_were_removed_to_make_room_may_have_been_loaded`
