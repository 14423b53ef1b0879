# A sealed upload was sent again without the seal

**Found by:** a model-run test of the operator's tools.

**How it showed:** A restore lost both `--seal-uploads` and an upload that was sent under it. The site's next `pull` sent that upload again, and an auditor's backup then held it.

**Cause:** Sending a lost upload again was new. It asked nothing about the terms on which the upload had first left.

**Fix:** `latest` says whether the round is sealed, and the site records that with its receipt. It keeps such an upload back, with a warning, until the round is sealed again.

**Test:** `test_a_sealed_upload_is_sent_again_only_under_the_seal` in `tests/client/test_carry.py`.

**Cost:** A node of 0.7.0 does not say. New uploads follow the restored policy, as before.
