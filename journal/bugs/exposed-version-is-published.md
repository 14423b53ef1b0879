# A version that gave one site's update away was published with only a flag

**Found by:** a review of the known limits, and a model-run pilot whose clinic of the highest rank was told so round after round.

**How it showed:** With default settings, the other sites could read the top components of the one site of the highest rank. The site was told after the close, when the version was already on its way to them.
A round that repeated an expired one without one site was not even flagged.

**Cause:** We had taken it for an assumption, since no exact mean can hide it. And only a kept version had the fingerprint of its sites.

**Fix:** Such a version [is held](../exposure.md#the-hold) until the admin accepts that, and the round keeps the fingerprints of the starts that can be trained again.

**Test:** `tests/rounds/test_exposure_hold.py`, and `test_the_only_site_of_high_rank_is_told_and_its_round_waits_for_the_admin`.

**Cost:** A running model of a few sites of mixed rank stops at its next version, until its admin decides.
