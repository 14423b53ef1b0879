# A rollback that had to wait starved other models

**Found by:** a model-run test of the admin's tools.

**How it showed.** A rollback needed a piece whose holders were all down. On nodes with memory for one sum, another
model's round then never got merged.

**Cause.** `unreachable_inputs` left out the version that a rollback restores. The job stayed urgent and kept its
memory, and ever more helpers were called.

**Fix.** It includes that version.

**Test.** `tests/rounds/test_missing.py`:
`test_a_rollback_names_the_pieces_that_it_lacks_of_the_version_that_it_restores`.

**Cost.** None.
