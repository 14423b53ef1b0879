# Going back to before an erased site's upload gave its update away

Superseded by [Every round that comes back is held](../rounds-that-come-back.md).

**Found by:** a model-run test of going back.

**How it showed:** A snapshot was taken while round 1 had three uploads. A fourth site uploaded, version 1 was published, and that site was erased.
After a restore, or a recovery from a copy, version 1 was made of the three, with no flag. Four times the first less three times the second is the fourth's update.

**Cause:** [The earlier fix](going-back-gives-away-an-erased-update.md) looked only at the uploads that came back with the round.

**Fix:** Each site of the saved model that was erased since also gets a mark for the upload that it may have sent afterwards.
An open round that lacks its upload lists that among its erased blobs, and waits in the same way. `round exclude --accept-exposure` takes it off the list. No format changes.

An erasure now also records the last round in which its site may have counted. If that is before the round that comes back, nothing waits.
Only that record lifts the wait, so an erasure that left none is safe. A model that was put back cannot tell, and records that instead.

**Tests:** `tests/recovery/test_missing_uploads.py`. One test in `test_admins.py` erases a site at a restored model, and now has to decide on its round.

**Cost:** The round also waits where no version had the site: after an erasure by 0.7.0, at a deleted model or at one that had been put back, or if the site counted only in later rounds.

## What remains

A site that is not erased and never sends again is given away in the same way, to a relative error of 1e-7. So is an erased one that was enrolled after the snapshot.
The restore warns of that in general words, and nothing is flagged. `test_no_other_site_that_does_not_send_again_is_given_away_without_a_flag` is expected to fail.

No fix was built for those two. These were weighed by reading:

| Way | Why not |
|---|---|
| Stop each open round that comes back without some site | Nearly every restore would stop, and promise 7 would end at every recovery with a loss |
| Record who counted in each version that is given up, and flag the difference | It needs a new stored fact that outlives a model. After a disaster, when most restores happen, nothing that is left knows of that version |
| Wait for an erased site that the snapshot lacks | The admin could not name it in `round exclude`, since the erasure has removed its name |
