# A spill kept an earlier client from saying to upgrade

**How it was found.** Clients of earlier releases pulled after short and long rounds. After a long one they said "Invalid enum value 'spill'", and advised checking the URL. None made a start.

**The cause.** A document's format is checked once all of it has been parsed. A result's `update` named the spill, a kind of piece that those releases do not know. The test of the upgrade had only rounds without a spill.

**The fix.** `update` never names the spill, which every site needs anyway. `Result.wanted` adds it.

**The test** is `test_a_site_of_an_earlier_release_is_told_to_upgrade_by_a_version_with_a_spill`, in `tests/upgrade/test_folds.py`.
