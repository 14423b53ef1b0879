Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A fresh adapter passed once the site had pulled again at rank 0

**Found by.** A model-run test of the client.

**How it showed.** A fresh adapter was trained on the base of a pull at rank 4, and refused. After `pull --rank 0` the same folder was
accepted, and round 1 counted twice.

**Cause.** The workspace recorded only the version of each pull, so a second pull of one version left no trace. It also took a `fetch` for a
pull, though that leaves `base` as it was.

**Fix.** Each record has its rank, or none for a fetch. An adapter with no stamp is refused if `base` held another start when it was saved.
Records of earlier releases count as rank 0, as they did.

**Test.** `tests/client/test_wrong_starts.py`,
`test_a_fresh_adapter_that_was_saved_before_its_base_was_pulled_is_refused_by_push_and_check`.

**Cost.** None.
