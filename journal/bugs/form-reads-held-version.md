# A form was judged by a version that was still held

**Found by:** a model-run test that followed up other tests' leads.

**How it showed:** A curl push whose stamp named the held version got different answers for a right and a wrong copy of one of its
matrices.

**Cause:** A start that was given in the query had to be published, and one from the stamp did not.

**Fix:** Both pass one check.

**Test:** `test_a_form_is_not_judged_by_a_held_version` in `tests/ops/test_repeated_uploads.py`.
