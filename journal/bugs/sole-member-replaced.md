# Replacing the only member's host founded a second, empty ledger

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** `cluster add --replaces` was used on the live host with the only member. The new host was ready with no models,
and the other node advised `--accept-ledger`.

**Cause:** Replaced seats were never asked, so every seat said that it had never held a ledger.

**Fix:** They are asked like any other. If the old member is alive, the new one joins it, is promoted and removes it. If it is
silent, nothing is founded without an operator's word. Refusing the command was the other option, but left a lost host's cluster
no way to a new address.

**Test:** `test_the_only_member_hands_the_ledger_over_to_the_one_that_replaces_it` in `tests/ledger/test_waiting.py`. The script
stops early if the command mentions the ledger's data, as it now does, so a copy without that exit was run too.

**Cost:** Founding a ledger anew on empty hosts takes `--without` if a member was ever replaced under a new name. A start may wait
2 s for a replaced address that drops packets.
