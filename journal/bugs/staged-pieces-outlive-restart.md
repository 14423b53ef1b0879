# Staged pieces stayed on a disk for good after a restart

**Found by:** a model-run test of the fixes to the store. [The move to named files](staged-pieces-take-all-files.md) had caused
it.

**How it showed:** A site's pieces outlived restarts, retention and the model's deletion.

**Cause:** A start removes the folders among the forms, and these were plain files. That it emptied the whole folder had been
assumed, and not tested.

**Fix:** Each body has a folder, as a form has.

**Test:** `test_staged_pieces_do_not_outlive_their_node` in `tests/ops/test_answers.py`.
