# Notices of exposure outgrew the ledger

**Found by:** a model-run test under load.

**How it showed:** With 5,000 flagged sites that had not uploaded since, no round could be published.

**Cause:** Each notice stayed in the round's one value, with no bound.

**Fix:** The newest 100 kB of notices keep their cause. Each further site has one bit, by its number, and is told without the cause. A key for each site would not fit into the one write of a publish.

**Test:** `test_notices_have_a_bound_in_the_ledger_and_every_site_is_still_told` in `tests/rounds/test_exposure.py`.

**Cost:** Beyond some hundreds of flagged sites, the older notices lose their version and cause.
