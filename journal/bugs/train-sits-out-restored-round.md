# `train` sat out a restored round

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** A restore lost the upload of a `train` that was already ahead of its version. It never pushed to that round again, and
the round waited for it for ever.

**Cause:** One flag meant both that the round had turned the site away and that a restore had lost its upload. The schedule read it as the
first.

**Fix:** A round records that its upload was lost, and is then taken again. Mostly the [kept upload is sent
again](restore-loses-upload-silently.md) before that.

**Test:** `test_a_round_whose_upload_a_restore_lost_is_taken_again` in `tests/train/test_overlap.py`.
