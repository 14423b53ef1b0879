# Members of two releases took each other for silent

**Found by:** a model-run test of the fixes to the ledger. [The new start rules](../ledger-starts.md) had caused it.

**How it showed:** With one member left on 0.5.0, a reboot of all hosts left no quorum, and no message said why.

**Cause:** The supervisors' call has changed in both directions, and the manual's upgrade restarted only the nodes.

**Fix:** The upgrade restarts the members too, and a member that waits names an earlier release as a cause. They still do not work
together: an earlier supervisor starts on a timeout, which the new rules cannot allow for.

**Test:** None. It is a step of the upgrade, and `tests/upgrade` takes that step.
