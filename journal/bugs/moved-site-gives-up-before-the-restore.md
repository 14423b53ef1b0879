# A site that was taken over gave up before the restore

**Found by:** a model-run test of the operator's tools.

**How it showed:** Between `recover --from snapshot:ID` and the `restore`, its valid token got `unauthorized`. So `wait` ended, and the lost upload was not sent again.

**Cause:** [The lock that makes sites wait](sites-give-up-before-the-restore.md) had only the model's own name, and such a token names the model that it was made for.

**Fix:** The lock has those names too, and keeps them until that model's restore has ended.

**Test:** `test_so_is_one_whose_token_was_made_for_another_model` in `tests/recovery/test_one_machine.py`.

**Cost:** While that model is not restored, an unknown token for one of those names gets `locked` in place of `unauthorized`.
