# Replacing every host left the only copies out of reach

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** All three hosts were replaced before one `recover`. The old nodes knew none of the new seats, showed as down, and could
not be drained.

**Cause:** A replaced host gets no new settings, unless it had the only member.

**Fix:** The new members already greet the replaced ones. Their supervisors now pass the new addresses on, and a node that knows none of
them starts afresh with them.

**Test:** `test_nodes_that_get_no_new_settings_follow_a_ledger_that_keeps_none_of_its_seats` in `tests/recovery/test_several_hosts.py`.

**Cost:** One old `ledger-member` must keep running until the old nodes are drained.

The first form of the fix also sent new nodes to the old seats, which the original case showed. Only later seats are passed on.

Refusing the last replacement was weighed. The folder cannot tell a move from three replacements over the years, so it would refuse those
too.
