# A candidate's mark outlasted a model's deletion

- **Found by** a model-run test of recovery.
- **How it showed.** A model was deleted between `recover --list` and an undo. The undo went ahead, and only then named the deletion and 17 missing files.
- **Cause.** The mark covered only the ledgers and the hosts that did not answer.
- **Fix.** It also covers how often each ledger has deleted each model, so the undo is refused until it is listed again.
- **What failed.** The first fix covered only the ids. A model-run test of the operator's tools then showed that it missed a model that had been deleted and restored before.
- **Limit.** Files that expire between the two are still named only afterwards. A mark that changed with each round could not be used on a running cluster.
- **Test.** `test_a_deletion_since_the_listing_needs_a_new_word` in `tests/recovery/test_choosing.py`.
