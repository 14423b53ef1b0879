# A new name at the old address made `recover` misjudge a working ledger

**Found by** a model-run test that traced open leads on real processes.

**How it showed.** `status` kept the old name, `recover --prune` was refused, and a plain `recover` founded a new ledger.

**Cause.** No move renames a seat whose address stays, and `recover` compared names too.

**Fix.** It compares addresses, and a voter writes its own name into the charter.

**Test.** `test_a_member_at_the_old_address_gives_the_seat_its_name_and_needs_no_recovery` in `tests/recovery/test_several_hosts.py`.
