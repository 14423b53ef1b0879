Superseded by [one lasting record for each site](../site-identity.md), which mends this.

# A raised cap is lost if too old a snapshot is restored first

**Found by:** a model-run test of the recording of sites' limits at a deletion, which caused it.

**How it showed:** A cap was 100 in one snapshot and 1,000 in the next. The admin restored the first, deleted the model, and restored the second. The cap was 100, and a push of 800 was refused.

**Cause:** A deletion records each limit that differs from the ledger's last word. It takes the restored 100 for a new word, and a restore keeps the stricter of that and the snapshot's.

**Still open,** with no fix tried. It errs on the strict side, the restore names the site, and `site cap` mends it. Without that recording, a restore dropped a site's later `epsilon`, which is worse.

**Test:** `test_a_raised_cap_outlasts_the_restore_of_too_old_a_snapshot` in `tests/recovery/test_safeguards.py` is expected to fail.
