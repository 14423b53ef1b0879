# Sites gave up between a recovery from a snapshot and its restore

**Found by:** a model-run test of an operator's work.

**How it showed:** After `recover --from snapshot:ID`, a valid token got `unauthorized` until the `restore`. A site takes that as final.

**Cause:** The new ledger locked the model by its id, and a token names it by its name. Nothing said that a model of that name was to come.

**Fix:** The recovery writes the name into the lock. Until the restore ends, that model's tokens get 503 with the code `locked`, unless they are known to have ended.
A new cluster cannot know that a restore will come, so there they still get `unauthorized`.

**Test:** `test_sites_are_told_to_wait_between_a_recovery_from_a_snapshot_and_its_restore` in `tests/recovery/test_one_machine.py`.
