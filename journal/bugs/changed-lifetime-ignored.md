# A changed lifetime of tokens was ignored

**Found by:** a model-run test of the admin's roles.

**How it showed:** After a change from 365 days to one, an unused token still had 365. After a change from an hour to 30 days, it still had an hour.

**Cause:** An end was stored in each enrolment and sealed into each renewal, and a change touched only the grace. A take-over by a model with another lifetime had the same fault.

**Fix:** The terms record each change, and every stored end is read through the changes since it was set: what worked at a change works for the new lifetime from then. A take-over carries that record along. A single cap would not do, since a later lengthening would revive what the shortening had ended. Rewriting every enrolment takes many transactions, and reaches no renewal.

**Test:** `test_a_changed_lifetime_runs_from_the_change_for_what_works_then_and_revives_nothing` in `tests/ops/test_expiry.py`.

**Cost:** About 30 bytes in the ledger for each change. A change that 0.7.0 made is not on record, so it must be made again.
