# `status` did not say what a rollback waited for

**Found by:** a model-run test of the admin's tools.

**How it showed.** It waited for the merge of one matrix, with no data or holder named.

**Cause.** As in [the rollback that starved other models](stuck-rollback-starves-other-models.md).

**Fix.** The same.

**Test.** `tests/rounds/test_missing.py`:
`test_a_rollback_names_the_pieces_that_it_lacks_of_the_version_that_it_restores`.

**Cost.** None.
