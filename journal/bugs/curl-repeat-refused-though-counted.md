# A curl push that had counted was refused when repeated

**Found by:** three model-run tests: of the core under load, of pull and push, and of the admin's tools.

**How it showed:** Once its start had expired, the repeat got `not_found` as `refused`, and was listed among the site's refusals.

**Cause:** A form can be turned into an upload only against its start, and the refusal of that read was passed on.

**Fix:** For an expired start the answer is `forgotten`, whose outcome is not known, unless the site's latest upload is older than
that round. Then it is `round_closed`.

**Test:** `test_a_form_whose_start_has_expired_is_refused_only_if_it_cannot_have_counted` in `tests/ops/test_repeated_uploads.py`.
