# A restore's advice contradicted the round's

- **Found by** a model-run test of backups.
- **How it showed.** A restore called a discard no cure, and the round's obstacle then advised one. The restore also said to repeat `site erase`, which was refused.
- **Cause.** Neither text said what a discard achieves, and the restore did not know that the round waits.
- **Fix.** Both say that a discard leaves the others an estimate of the update. If the round waits, the restore says to decide on it first.
- **Test.** `test_the_second_erasure_of_a_name_stops_a_round_that_comes_back` in `tests/recovery/test_safeguards.py` checks the order of the steps.
