# A member that was moved back to an earlier address was evicted again and again

**Found by:** A model-run test of the operator's tools.

**How it showed:** A member was moved from a to d, and later back. For as long as both ran, each rejoined and removed the other, 13 times in 25 s. With one member, switching d off
could leave no ledger.

**Cause:** Each one's settings listed the other's address as retired, and nothing said whose were the later. Their logs cannot tell, since a may return with its old disk.

**Fix:** Once an address has been used again, settings carry an `edition` that rises with every change of members. Supervisors tell it in every call and answer. An address at which a later
edition answers is no longer retired, so the earlier member treats it as any newcomer that its file lacks.

**Test:** `test_a_member_that_is_replaced_by_one_at_an_address_that_it_has_as_retired_stays_out` in `tests/ledger/test_removals.py`, and
`test_of_two_members_that_list_each_other_as_retired_only_the_later_is_right` in `tests/deploy/test_bundle.py`.

**Cost:** Earlier releases refuse a `ledger.toml` that has an edition. Other clusters' files are unchanged.
