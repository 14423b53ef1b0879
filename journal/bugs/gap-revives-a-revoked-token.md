# A snapshot with a gap revived revoked tokens

**Found by:** a model-run test of the operator's tools.

**How it showed:** One site was revoked and another erased. The newest version was then lost, so the next snapshot kept the model as an
earlier one had it. After a restore on a new cluster, both tokens worked, and the erased upload counted.

**Cause:** A restore looks for later revocations in later snapshots of the model, and in the lines after the snapshot's log. Here
the last snapshot had the old model, and its log was the newest.

**Fix:** The model that stands in gets the revocations, the erasures and the seal that came since, so it holds even if the earlier snapshot is
dropped. For snapshots that were already taken, a restore also compares with the log of the snapshot that the model came from.

**Test:** `test_a_snapshot_that_has_a_model_from_an_earlier_one_revives_no_token` in `tests/ops/test_going_back.py`.

**Cost:** Such a snapshot still holds the erased site's upload, as the earlier one does. A restore sets it aside, and says to repeat the erasure.
