# A late delete took a blob from a later backup

**Found by:** a model-run test of the operator's tools. The journal had named the risk.

**How it showed:** A gateway answered a prune's delete with 504, and the store carried it out after the next backup. That backup had verified, and could not be restored.

**Cause:** boto3 repeated the delete, so the prune took its list away, and the name was used again.

**Fix:** A store says whether a delete took more than one attempt. Those names stay condemned, so later runs use others. A random name for every object would do too, but two runs would then each keep a copy.

**Test:** `test_a_delete_that_lands_after_its_prune_takes_nothing_from_a_later_backup` in `tests/ops/test_bucket.py`.

**Cost:** About 100 bytes for good, for each such delete.
