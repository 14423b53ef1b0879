# A confirmed upload was in no copy that `recover` could use

**Found by:** a model-run check of the clients' record, and then a model-run test of the known losses.

**How it showed:** All members were killed just after a receipt and rolled back, while the watches were 0.3 s late. No node failed, yet `recover` had no candidate with the upload.

**Cause:** A node gave the receipt once its witness had the write's position. Its view, of which the note is made, did not have the write yet.

**Fix:** A receipt waits for the node's own view, [and for another's](../second-witness.md).

**Test:** `test_two_disks_and_two_views_have_what_is_confirmed` in `tests/simulation/test_witnesses.py`.

**Cost:** The watch's delay. In a rush a watch gathers fewer changes at a time.
