# A slip in the admin's settings stopped `train`

**Found by.** A model-run test of the training connectors.

**How it showed.** A `learning_rate` of "inf" ended the command. So would `targets` that name only layers which the
language model lacks, such as a vision tower's.

**Cause.** The rate had no upper bound, and targets were judged against the whole checkpoint.

**Fix.** Both are passed over with the usual warning.

**Test.** `tests/train/test_taking_part.py`: `test_a_setting_that_would_stop_training_is_passed_over`.

**Cost.** None.
