# One withdrawal stopped a federation of three until a discard

**Found by:** a model-run test of the known bugs.

**How it showed:** The site's new work was refused, and the round waited for it for ever.

**Cause:** A version cannot tell work from before a withdrawal from work after it.

**Fix:** The stamp can; see [the design](../withdrawals-by-id.md). New work joins the round, in place of the withdrawn upload.

**Test:** `test_a_federation_of_three_goes_on_by_itself_with_the_sites_new_work` in `tests/recovery/test_withdrawal.py`, and `test_a_learner_begins_the_same_round_afresh_once_another_folder_has_withdrawn` in `tests/train/test_overlap.py`.

**Cost:** A site whose adapters have neither stamp nor proof still sits the round out.
