# A repeated enrolment got no token, though it had landed

**Found by:** a model-run test of late and repeated admin requests. 0.7.0 has it too.

**How it showed:** If its twin landed while another site was erased, an enrolment got 409 `stale`. A new request was then told that the name was taken.

**Cause:** The check for later changes came before the rule could see that nothing was left to do.

**Fix:** A request that would write nothing is not stale.

**Test:** `test_an_enrolment_whose_twin_has_landed_is_not_called_stale` in `tests/rounds/test_final.py`.
