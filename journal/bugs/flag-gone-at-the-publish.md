# A flagged upload raised no alert

**Found by:** a model-run test of links, with a real Prometheus.

**How it showed:** An update of 30 times the others' was merged into three versions. It closed each round, so no scrape saw its flag.

**Cause:** The gauge counted only the round under way.

**Fix:** It also counts the newest version's flags, for 30 minutes. They are worked out from the receipts at the first scrape, which keeps that work away from the publish.

**Test:** `test_a_flagged_upload_is_still_reported_once_its_round_is_published` in `tests/ops/test_alerts.py`.

**Cost:** One read of the receipts for each node and version. Rounds that are shorter than the time between scrapes can still be missed.
