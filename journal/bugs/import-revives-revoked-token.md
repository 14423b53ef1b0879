# `site import` revived a revoked token

**Found by.** A model-run test of the admin's tools.

**How it showed.** An import landed and lost its answer. The token was revoked, the model restored from before the
import, and the list imported again into the same file. The revoked token worked.

**Cause.** A note beside the file said that the token had never been in force. Only a run that ended well removed it.

**Fix.** The note is gone, and a site that is not enrolled always gets a new token. That alone would open another hole:
an earlier run's request could land after the file had lost its token. So if the file has a token for such a site, the
import first makes every earlier enrolment stale, and then reads the list of sites again. Noting the model's count of
deletions was the other option, but a new cluster starts that count afresh.

**Test.** `tests/ops/test_repeats.py`: `test_an_import_after_a_restore_does_not_revive_a_token_whose_answer_was_lost`
and `test_a_late_import_cannot_enrol_a_token_that_the_file_no_longer_has`.

**Cost.** Tokens from a run that failed before it enrolled them are replaced by the next run, so hand them out only
after a run has succeeded.
