Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# An old fresh adapter passed in a new workspace

**Found by.** A model-run test of the client.

**How it showed.** An adapter that was trained on version 1 was accepted into round 3, after the workspace had been deleted and version 2
pulled.

**Cause.** An adapter that was older than every recorded pull passed, unless the folder had held another model.

**Fix.** It is refused once a round has counted. Before that every start is the same. If the round already has this site's upload, the
cluster is asked instead, so a push that is repeated from a new container still gets its receipt. Comparing with the time at which the
version was published would refuse less, but would miss the commonest case: a straggler that saves after the round has closed.

**Test.** `tests/client/test_wrong_starts.py`, `test_a_fresh_adapter_that_was_saved_before_its_base_was_pulled_is_refused_by_push_and_check`
and `test_a_push_that_is_repeated_from_a_new_folder_gets_its_receipt`.

**Cost.** A site that trains at rank 0, loses its workspace and pulls the same version again must push with `--assume-start`, as the manual
always said.
