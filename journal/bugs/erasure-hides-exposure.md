# An erasure took flags of exposure away

**Found by:** model-run tests of the admin's roles and of suspects.

**How it showed:** After any site's erasure, the report no longer flagged the site that alone had the top rank. A repeat of the round without the erased site was not flagged either.

**Cause:** The erasure dropped all the site's measures, and one unknown rank ends that check. The version's fingerprint still had the name, which no site had any more.

**Fix:** The alias keeps the ranks and the changed matrices, and takes the name's place in the fingerprints. Keeping the name's digest with the alias was simpler, but would tie the two together for good.

**Test:** `test_an_erasure_takes_no_flag_away_and_hides_no_repeated_round` in `tests/ops/test_exposure.py`.

**Cost:** Those measures stay while the version is kept. What 0.7.0 has erased cannot be mended.
