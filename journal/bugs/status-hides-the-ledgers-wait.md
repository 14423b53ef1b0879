# `status` did not say what the ledger waited for

**Found by:** A model-run check of each case in which the members wait.

**How it showed:** With one member dead and another rebooted, `status` said only that the ledger did not answer. The cause and the way out were in one
member's log. Three waits named no way out there either, and a read-only disk was blamed on its files' owner.

**Cause:** A member that waits runs no etcd, and nodes spoke only to etcd.

**Fix:** When the ledger does not answer `status`, the node asks each member's supervisor, two ports after its client port, and adds what it says. `up` now always gives a member
three ports in a row. Letting the supervisor answer on etcd's own port was rejected: a node would take that error for a write that may have landed, and `/ready` would show it to anyone.

**Test:** `tests/ops/test_ledger_waits.py` runs the command that `status` prints. `tests/deploy/test_owners.py` has the read-only disk.

**Cost:** Without a quorum, `status` takes up to 1.5 s longer. A member of an earlier local cluster whose ports are not in a row is left out.
