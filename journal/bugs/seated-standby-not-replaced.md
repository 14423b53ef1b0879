# A standby that had stepped in could not be replaced

Superseded by [the withdrawal of standbys](../only-an-order-moves-a-seat.md).

**Found by:** a model-run test of the operator's commands after a standby had stepped in.

**How it showed:** `cluster add t --replaces s` said that the ledger would take t in. But t only stood by, until s had been silent for five minutes.

**Cause:** `cluster/` still lists s as a standby, and so lists t as one. Only a host that its settings list as a member took a retired host's seat.

**Fix:** A standby with those settings takes it too, unless they name a member that the ledger has yet to hear of, or its zone would hold a majority.

**Test:** `test_a_standby_that_has_stepped_in_is_replaced_like_any_member` in `tests/recovery/test_several_hosts.py`.
