# Scoring in 16 bits rounded the work that was then carried

**Found by:** a model-run test of the clients.

**How it showed:** A `Learner` with `overlap` scored each version under `bf16_full_eval`. Its carried work was rounded to bfloat16 and merged as verified. Under the callback the run ended with a refusal.

**Cause:** The next forward pass undoes a cast. But the work was written into the parameters before that, while they had 16 bits. A loop's own cast before a save or a switch did the same.

**Fix:** A cast by the scoring is undone as it ends. In one process, `time_is_up` and `keep` undo a loop's cast too. With several they cannot, since what averages the gradients has its dtypes fixed.

**Test:** `test_a_cast_does_not_round_carried_work` in `tests/train/test_precision.py`.
