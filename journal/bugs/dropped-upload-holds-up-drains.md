# A lost upload held up every drain, even once it was dropped

**Found by:** a model's reading of the store, in a test of the core.

**How it showed:** An upload lost both its copies, and the admin dropped it. Every drain then said "keep that disk" until the upload expired,
which an idle model's never does.

**Cause:** [No node is drained while a blob has no holder](drained-with-the-only-copy.md), and a dropped upload stays on record as any other.

**Fix:** An upload that was set aside holds up no drain. Its record stays, so a copy that turns up is still kept for audits.

**Test:** `test_no_drain_waits_for_a_lost_upload_once_it_is_dropped` in `tests/rounds/test_placement.py`.

**Cost:** The ledger marks only a site's latest upload as set aside. Once that site has uploaded again, a drain waits until the lost one
expires, which takes `keep_uploads` rounds, or no time if that setting is lowered.
