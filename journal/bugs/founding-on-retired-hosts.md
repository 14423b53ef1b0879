# `cluster found` on retired hosts retired the live ledger

**Found by** a model-run test that traced open leads on real processes.

**How it showed.** Three replaced hosts were wiped and set up from old folders. The command founded a ledger there, and all live members gave way to it.

**Cause.** A ledger succeeded any that was founded from earlier settings, and a move does not change that count.

**Fix.** Only a recovery's ledger succeeds another, and only if its settings are no older than the other's last order. `cluster found` refuses settings that a member's greeting has shown to be outdated.

**Test.** `test_all_members_are_replaced_at_once_and_the_old_hosts_found_nothing` in `tests/ledger/test_moves.py`.
