Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# At rank 0, a checkpoint that was resumed for a few steps counted again

**Found by.** A model-run test that rebuilt situations from public bug reports. The journal had admitted it.

**How it showed.** A site with one `output_dir` and 10% more records in each round had every push accepted. After four rounds the model had
moved 3.98 times what was trained.

**Cause.** The sketch wanted B to have grown by 15%. The last steps of a decaying schedule move it by under 1%.

**Fix.** A B that has moved by up to 3%, and onward along the last one, is refused too. [signed-starts.md](../signed-starts.md) has the
figures and the limits that were tried.

**Test.** `tests/arithmetic/test_signs.py`, `test_at_rank_0_the_last_steps_of_a_schedule_show_and_the_same_training_again_passes`.

**Cost.** A fresh adapter from the same seed that takes one more step on the same batches, at a very low rate, needs `--assume-start`.

**From the Trainer's files.** Further steps that move B by 3% to 15% still passed, since a fresh adapter that is trained that much longer can have the same
factors. Its `output_dir` can tell. Only resuming reads a checkpoint's `scheduler.pt` and not its `training_args.bin`, and the file system notes reads. So a push is refused if a checkpoint from an
earlier version was read so since the pull, and a later one beside it has the values that are pushed, in any dtype (`client/site/resumed.py`, tested in `tests/train/test_resumed.py`). The first idea was `trainer_state.json`,
whose log goes on from the old one's. By default that log is empty for 500 steps, and the file says nothing else of a resumption.
At first the bytes were compared, and only one folder up was searched. A model-run test of the sites' changes got past that with a cast to bfloat16, and by saving to `out/final/adapter`.

**Still open.** The sketch alone judges where that checkpoint is deleted (`save_total_limit`) or was read before the pull, where the `output_dir` is not in, around or beside the adapter's folder, with another
trainer, under `noatime`, and with curl. Two expected failures in `tests/arithmetic/test_signs.py` show both of its errors. [signed-starts.md](../signed-starts.md#what-the-factors-cannot-show-at-rank-0)
says why no rule on the factors mends either.
