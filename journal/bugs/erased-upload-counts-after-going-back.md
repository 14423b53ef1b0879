Superseded in part by [Every round that comes back is held](../rounds-that-come-back.md). The upload is now set aside, and the round is held whether or not a site was erased.

# After going back one round, an erased site's upload was merged

**Found by:** a model-run test of the operator's tools.

**How it showed:** A round was backed up and published, and one of its sites was erased. After "Going back to a backup", the restore
named the site as erased, and the round was published again with its upload. After a recovery from a copy of the ledger, the round waited for that upload.

**Cause:** An erasure marks only the upload to the round under way. Going back made an earlier round that again.

**Fix:** Wherever a saved model meets the marks of a later history, an erasure that it did not know of marks its site's upload.
That is in a recovery, in a restore on both sides, and in a snapshot with a gap. An erasure that it knew of was a namesake's, and changes nothing.

Marking the uploads of all kept versions at the erasure was rejected by reading. It misses expired rounds, and erasures on a cluster that was restored from an older snapshot.

Setting the upload aside unasked [gave its update away](going-back-gives-away-an-erased-update.md), so the round now waits for the admin.

**Test:** `test_going_back_to_a_round_leaves_the_upload_of_a_site_that_was_erased_after_it_to_the_admin` in `tests/recovery/test_admins.py`.

The second erasure of one name at first left no new mark. It now does: `test_so_it_does_after_the_second_erasure_of_a_name` in `tests/recovery/test_missing_uploads.py` goes back in five ways.
