# No member can join a successor that began on a plain copy of the data

**Found by:** A model-run test of the replacement of hosts.

**How it showed:** The only member's host was lost. Its data was copied to the successor, which was started without `--recover`, waited, and was given the `--without` that it advised. It served.
At the next move the newcomer's etcd stopped again and again, and nothing named the cause.

**Cause:** etcd still lists the member at the lost host's peer URL.

**Fix:** None; the bug is open. Start a successor on a copy with `--recover`, as the manual says. Updating the URL in the ledger, or advising `--recover` there, was not tried.

**Test:** `tests/ledger/test_returns.py`, expected to fail.
