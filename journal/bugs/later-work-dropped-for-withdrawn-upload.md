# Late work from after a withdrawal was not carried

**Found by:** a model-run test of withdrawals and exposed updates.

**How it showed:** A site pushed, withdrew, trained afresh and missed the round. The push was refused as `set_aside`, and `pull --carry` dropped the work, since "an admin set aside" the upload.

**Cause:** The receipt of the withdrawn upload is of the same round, and is taken for that of the new work.

**Fix:** An upload that its site took back is from before the last withdrawal, and only later work is carried. So `fates.decide`, `train`'s carrier and `rules.earlier_receipt` pass over its receipt, and the late push gets `round_closed`.

**Test:** `test_late_work_from_after_a_withdrawal_is_carried_past_the_withdrawn_upload` in `tests/client/test_withdrawn_and_later_work.py`.
