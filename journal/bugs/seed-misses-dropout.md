# One seed did not repeat a run with dropout

**Found by:** a model-run test of a whole programme.

**How it showed:** Two runs of `train --no-overlap --seed 1` on GPT-2 gave updates that differed by about 40%.

**Cause:** The seed set only the order of the records.

**Fix:** Each round also seeds torch.

**Test:** `test_one_seed_repeats_a_run_with_dropout` in `tests/train/test_command.py`.
