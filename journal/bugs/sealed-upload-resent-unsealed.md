# A sealed upload was sent again without the seal

**Found by:** a model-run test of the operator's tools.

**How it showed:** A restore lost both `--seal-uploads` and an upload that was sent under it. The site's next `pull` sent that upload again, and an auditor's backup then held it.

**Cause:** Sending a lost upload again was new. It asked nothing about the terms on which the upload had first left.

**Fix:** `latest` says whether the round is sealed, and the site remembers the last round that it saw so. No admin can unseal a round, so while that one shows no seal the site sends nothing to it, and `train` waits.

The first fix marked only the receipt, at the push. A model-run test found three faults in it: `train` trained the round again and sent that, a seal that came after the push was missed, and a running `wait` did not notice the seal's return.

**Test:** `test_a_sealed_upload_is_sent_again_only_under_the_seal` in `tests/client/test_carry.py`, and `test_train_awaits_a_lost_seal_and_trains_nothing_again` in `tests/train/test_claims.py`.

**Cost:** That round can stall until the admin seals it again, and only the sites' logs say why. Later rounds follow the restored policy.
