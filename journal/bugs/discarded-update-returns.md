# An update that was discarded came back with its checkpoint

**Found by.** A model-run test of the clients and connectors.

**How it showed.** The admin discarded a round. The site's job resumed from its `output_dir` and pushed again, and the next version's change was
the discarded update.

**Cause and fix.** Those of [rolled-back-update-returns.md](rolled-back-update-returns.md): a discard publishes the same weights, and now gives
them other signs. So does every merge, also one that leaves the weights as they were.

**Test.** `tests/client/test_wrong_starts.py`, `test_an_update_that_was_undone_does_not_return_with_its_checkpoint[discard]`.

**Cost.** As there.
