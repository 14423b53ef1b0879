# `audit` accepted either of two measures for every version

**Found by.** A model-run reading of the code.

**How it showed.** Nodes that were patched to measure updates from the head, as 0.5.0 did, passed the audit.

**Cause.** 0.6.0 began to measure from the adapter as it was pulled, and did not record that. So the audit took the lesser of the two errors.

**Fix.** Each result states its measure. It is not stated once in the manifest, since a round can be merged partly before an upgrade and partly after.
Only a result that states none may fit either measure. To tell 0.6.0's from 0.5.0's by their receipts would be one more inference, for versions whose
uploads expire two rounds after the upgrade.

**Test.** `tests/ops/test_audit_verdicts.py`: `test_only_an_earlier_release_may_measure_from_the_head`.

**Cost.** 23 bytes for each matrix of a manifest.
