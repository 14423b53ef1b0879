# Successors of all members waited for ever

**Found by** a model-run test of the ledger's hosts and their replacement.

**How it showed.** After three orders at once, no new host had a seat in 150 s, and `status` advised a founding.

**Cause.** Their settings listed only each other. They greeted the retired hosts, and ignored the charter that came back.

**Fix.** They take up that charter as they do one that greets them.

**Test.** `test_all_members_are_replaced_at_once_and_the_old_hosts_found_nothing` in `tests/ledger/test_moves.py`.
