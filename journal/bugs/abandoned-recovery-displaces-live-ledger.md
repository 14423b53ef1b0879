# A recovery that was given up displaces the live ledger

**Found by:** A model-run test of the changes to the ledger's recovery, before their release.

**How it showed:** Member c was recovered during an outage, and died. Members a and b returned with their data and published two
versions. When c booted, a and b set their ledger aside and joined c's. The nodes refused that ledger, and the newer one was left
only in `set-aside/`. It also happened after c had been replaced.

**Cause:** A recovered member marks the ledger that it replaces, so that returning hosts cannot undo the recovery. Nothing annuls
the mark. 0.5.0 had no mark and passed this case, but let returning hosts displace a recovered ledger.

**Fix:** The mark now says where the two ledgers parted, and each member tells where its log last wrote a fact. A log gives way only
if [it has nothing that the other lacks, or most seats have left it](../ledger-branches.md). Otherwise both wait for an operator, and one
that is serving goes on. A first, partial fix had only made a replaced machine's marks count for nothing.

The same rule covers `--recover` on a member that was only cut off, which displaced the live ledger as soon as the link came back.

**Test:** `tests/ledger/test_branches.py` on real members, and `tests/deploy/test_member_branches.py` for the rule. The expected failure in
`tests/deploy/test_abandoned_recovery.py` passes, with the mark in its new form.

**Cost:** Old members that return with facts which the recovered one never got no longer rejoin by themselves, unless most seats have left their ledger.
