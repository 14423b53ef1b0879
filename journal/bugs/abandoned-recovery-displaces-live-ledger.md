# A recovery that was given up displaces the live ledger

**Found by:** A model-run test of the changes to the ledger's recovery, before their release.

**How it showed:** Member c was recovered during an outage, and died. Members a and b returned with their data and published two
versions. When c booted, a and b set their ledger aside and joined c's. The nodes refused that ledger, and the newer one was left
only in `set-aside/`. It also happened after c had been replaced.

**Cause:** A recovered member marks the ledger that it replaces, so that returning hosts cannot undo the recovery. Nothing annuls
the mark. 0.5.0 had no mark and passed this case, but let returning hosts displace a recovered ledger.

**Fix:** In part: the marks of a replaced machine no longer count, at members that have been restarted with the new
`ledger.toml`. At one that still runs with the old file, and for a machine that keeps its seat, it is open. Undoing the mark was
weighed and not done: the older bug follows from the manual's own steps whenever dead hosts return, and this one takes a recovery
that is given up with its data left in place. Left to try: when both ledgers have taken writes since they parted, let neither give
way without an operator's word. Positions alone do not show that, since an election and the nodes' leases write too.

**Test:** `tests/deploy/test_abandoned_recovery.py`:
`test_a_replaced_machine_that_was_once_recovered_does_not_supersede_the_live_ledger`, and
`test_a_recovery_that_was_given_up_does_not_supersede_a_ledger_that_has_gone_on`, which is expected to fail
