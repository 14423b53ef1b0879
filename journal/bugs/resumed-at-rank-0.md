# At rank 0, a checkpoint that was resumed for a few steps counted again

**Found by.** A model-run test that rebuilt situations from public bug reports. The journal had admitted it.

**How it showed.** A site with one `output_dir` and 10% more records in each round had every push accepted. After four rounds the model had
moved 3.98 times what was trained.

**Cause.** The sketch wanted B to have grown by 15%. The last steps of a decaying schedule move it by under 1%.

**Fix.** A B that has moved by up to 3%, and onward along the last one, is refused too. [signed-starts.md](../signed-starts.md) has the
figures and the limits that were tried.

**Test.** `tests/arithmetic/test_signs.py`, `test_at_rank_0_the_last_steps_of_a_schedule_show_and_the_same_training_again_passes`.

**Cost.** A fresh adapter from the same seed that takes one more step on the same batches, at a very low rate, needs `--assume-start`.

**Still open.** Further steps that move B by 3% to 15% pass, since a fresh adapter that is trained that much longer can have the same
factors. Two expected failures in that file show both sides.
