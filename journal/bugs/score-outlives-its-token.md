# A score counted after its token had ended, even as a namesake's

**Found by:** a model-run test of the clients' record.

**How it showed:** A score's body was held up on its link. The site was revoked, or erased and its name given to another. The score was then filed under that name, and changed the best version.

**Cause:** The token was checked only as the request began, and the site was looked up by name afterwards.

**Fix:** The token is checked again when the site is looked up. The write fails if the enrolment has changed since, or if any of the model's tokens has ended. Uploads, charges and an admin's changes already had such a check. The routes of a restore did not, and now check once the body has come.

**Test:** `test_a_score_whose_token_ends_while_its_body_comes_does_not_count` and the next in `tests/ops/test_scores.py`, and the second in `tests/faults/test_racing_scores.py`.
