# An audit reported damage for a version that had expired

**Found by:** a model-run check of the clients' record.

**How it showed:** The version expired during the audit, and one answer was lost. The audit exited with 1 in place of 5.

**Cause:** The check of copies was sent as a write, so its refusal became a doubt.

**Fix:** It is sent as a read.

**Test:** `test_a_lost_answer_to_its_check_does_not_hide_that_the_version_is_gone` in `tests/ops/test_audit.py`.
