# An erasure took a setting's value for a site

**Found by:** a model-run test of backups.

**How it showed:** With a site `cardio-1` and the setting `ward=cardio`, `site erase m cardio` said "Erased", erased no site, and blanked the setting in the log.

**Cause:** The fix in erasure-needs-an-enrolment.md took any quoted text in the model's lines for a site.

**Fix:** Settings are no evidence of a site, for the erasure or for its advice about other models. A real site's name is still taken out of its model's logged settings.

**Test:** `test_a_settings_value_is_not_taken_for_a_site` in `tests/ops/test_erasing.py`.

**Cost:** None.
