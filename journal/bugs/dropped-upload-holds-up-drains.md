# A lost upload held up every drain, even once it was dropped

**Found by:** a model's reading of the store, in a test of the core.

**How it showed:** An upload lost both its copies, and the admin dropped it. Every drain then said "keep that disk" until the upload expired,
which an idle model's never does.

**Cause:** [No node is drained while a blob has no holder](drained-with-the-only-copy.md), and a dropped upload stays on record as any other.

**Fix:** An upload that was set aside holds up no drain. Its record stays, so a copy that turns up is still kept for audits.
The round tells this only of a site's latest upload, so the write that accepts the next one marks the old blob's record. Marking at the drop was the other option,
but a discard sets 2,000 uploads aside in one transaction, and etcd allows 128 operations.

**Test:** `test_no_drain_waits_for_a_lost_upload_once_it_is_dropped` in `tests/rounds/test_placement.py`, and the test after it.

**Cost:** One optional field. An upload whose site uploaded again through an earlier release has no mark, and drains wait until it expires.
