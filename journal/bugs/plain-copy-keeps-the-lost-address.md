# No member can join a successor that began on a plain copy of the data

**Found by:** A model-run test of the replacement of hosts.

**How it showed:** The only member's host was lost. Its data was copied to the successor, which was started without `--recover`, waited, and was given the `--without` that it advised. It served.
At the next move the newcomer's etcd stopped again and again, and nothing named the cause.

**Cause:** etcd still lists the member at the lost host's peer URL.

**Fix:** The waiting member and the manual now advise `--recover` for a copy. The bug stays open for an operator who gives `--without` all the same. Updating the URL in the ledger was not tried.

**Test:** `tests/ledger/test_returns.py`, expected to fail.
