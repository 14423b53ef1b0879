# Returning hosts undo a recovery from a snapshot

**Found by:** A model-run test of the changes to the ledger's recovery, before their release.

**How it showed:** Members b and c were dead, so their folders could not be moved away. Member a was recovered from a snapshot,
and published two versions. It rebooted as b and c returned, set the recovered ledger aside and joined theirs. The nodes refused
that. 0.5.0 does the same.

**Cause:** The recovery's mark names the id that `etcdctl snapshot restore` made up, and not the old ledger's.

**Fix:** Open, and none was tried. The ledger could keep its id under a key, which a snapshot carries. That would widen [the bug
of a recovery that was given up](abandoned-recovery-displaces-live-ledger.md), which must be mended first.

**Test:** `tests/ledger/test_snapshot_recovery.py`, expected to fail
