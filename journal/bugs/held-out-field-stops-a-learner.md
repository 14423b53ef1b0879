# A Learner advised an option that it lacked

**Found by:** a model-run test of the fixes at sites.

**How it showed:** A held-out file with a column `token_count` was refused, with the advice to use `--ignore`.

**Cause:** [Fields of numbers are now refused](fields-without-text-dropped.md), and a `Learner` could leave no field out.

**Fix:** It takes `ignore=`, and its refusals name that. Skipping such fields silently would score an answer that is marked as bad as a right one.

**Test:** `test_a_learner_can_follow_its_advice_on_a_field_of_the_held_out_file` in `tests/train/test_source.py`.

**Cost:** A program with such a file must add `ignore=`.
