# A site's page misled it

**Found by:** a model-run test of the dashboard, in Chromium.

**How it showed:** It did not say that the round had drawn others. It said "counted" after a rollback had undone that version. After a take-over it asked the old model for ever.

**Cause:** The page ignored `drawn`, had no way to learn of a rollback, and looked its token up once.

**Fix:** It shows the draw, asks the new route `undone`, and looks the token up again after a failure.

**Test:** `test_a_site_is_told_that_it_is_not_its_turn` and `test_a_site_is_told_of_a_rollback_and_follows_a_takeover` in `tests/ops/test_dashboard_telling.py`.

**Cost:** A third request in each refresh of a site's page.
