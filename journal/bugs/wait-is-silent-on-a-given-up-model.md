# `wait` did not say that an upload was left behind

- **Found by** a model-run test of the operator's tools.
- **How it showed.** A site had pushed to a model that had taken it over, and waited. The admin went back to a backup from before the take-over. `wait` turned to the old model and said that its version 1 is published, with no word of the upload.
- **Cause.** A folder looks for a lost receipt only in the history of the model that it now uses.
- **Fix.** When a folder turns to another model, it names each upload whose round it has not seen published. It cannot tell more, since its token no longer works there. `wait` still returns, since the site has a version to train from.
- **Test.** `test_a_wait_that_turns_to_another_model_says_what_it_leaves_behind` in `tests/ops/test_later_facts.py`.
