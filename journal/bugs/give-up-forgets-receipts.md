# A rollback that gave a version up forgot its receipts

**Found by:** a model-run test of the known losses.

**How it showed:** `--give-up` came within a second of a publish. Once a site had pushed again, its upload to that round was `forgotten`.

**Cause:** Expiry waits until a version's receipts are in their book, but the publish that gives a version up did not.

**Fix:** That publish files them first, if a live node holds them.

**Test:** `test_a_version_that_is_given_up_has_its_receipts_filed_first` in `tests/simulation/test_keeping_folds.py`.

**Cost:** If no holder is up, the rollback goes on, since it is the way out of lost disks. The answer is then `forgotten`, which is true.
