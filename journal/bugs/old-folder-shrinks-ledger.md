# `recover` with an old copy of the folder moved the ledger back

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** With a copy of `cluster/` from before `grow-ledger`, a healthy ledger of three members was founded again on one.

**Cause:** Nothing compared how often the settings had changed the seats with the count in the ledger's charter.

**Fix:** Each supervisor tells the highest count in its settings and in any charter that it has heard of, so a replaced one knows too. Older
settings are refused before anything is changed.

**Test:** `test_nodes_that_get_no_new_settings_follow_a_ledger_that_keeps_none_of_its_seats` in `tests/recovery/test_several_hosts.py`.

**Cost:** None.
