# A running member with a long log passed for silent

**Found by:** a model-run test of the fixes to the ledger. [The new start rules](../ledger-starts.md) had caused it.

**How it showed:** The only member of a ledger had taken 300,000 writes, as idle nodes make in a few days. Its successor never heard
from it and advised `--without`. That word was accepted, and the successor founded an empty ledger beside the live one.

**Cause:** To tell its standing, a supervisor parsed its whole log file whenever the log had grown. That took longer than the 2 s
that a caller waits. `--without` took the missed answer for a dead member, and a founder asked no unheard seat for a quorum.

**Fix:**

- `LogReader` keeps the few records of each file that matter, and parses only what was added. The supervisor keeps it current while
  etcd runs. It goes on from a record only if that is still in place. Its checksum covers all earlier records, so a file that etcd
  has cut back, or that was put back, is parsed anew. Going by the offset alone would have missed both.
- `--without` is refused for a member that accepts a connection on any of its three ports.
- Before it founds a ledger, a member looks for a quorum at every seat that it has not heard from.

**Test:** `tests/deploy/test_member_log.py`, and `test_a_live_member_whose_supervisor_is_slow_is_neither_given_up_nor_founded_anew`
in `tests/ledger/test_waiting.py`.

**Cost:** A paused member, or a proxy in front of a dead one, must be stopped before `--without`. A supervisor still parses its log
once when it starts, and is silent for those seconds.
