Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A trainer that saw its base through a read-only mount was refused

**Found by:** A model-run test of the changes to training, before their release.

**How it showed:** With only `work/base` mounted read-only, as in a container, an honest push was refused as trained on an earlier
base.

**Cause:** Such a mount notes no reads. A read of the adapter was taken as proof that reads of the base are noted too.

**Fix:** A push is refused only if an earlier base of this workspace shows a read. A trainer that holds an earlier base must have
read one.

**Test:** `tests/client/test_loaded_base.py::test_a_trainer_that_sees_only_the_base_through_such_a_mount_is_not_refused`

**Cost:** A stale base is missed if it was pulled by 0.5.0, or if the workspace's first read of any base falls within the last
moments of a pull.
