# An extra that went through both 16-bit dtypes sent a cast as training

**Found by:** a model's reading of the fix for [a base that was cast twice](base-cast-twice-refused.md), and then a run with plain PEFT.

**How it showed:** An output layer was pulled in float32 or float16, loaded in bfloat16 and saved in float16. Its merged change was off by 0.10 of four steps' training.
Through float16 into bfloat16 it was 0.086.

**Cause:** The start was cast only to the dtype that was saved, and [an earlier rounding](extra-cast-erases-rounds.md) was looked for only in float32 files.

**Fix:** The start goes through both where the file shows that (`as_held` in `checkpoints/peft/whole.py`), and the change is then exact. A float16 file shows it if all its values are
bfloat16's, though 16 of the start's are not. A float16 extra that was trained after its rounding to bfloat16 is refused, as a float32 one is.

**A wrong first try:** Through float16 into bfloat16, one entry in sixteen ends a unit away from its direct cast, so a vote among those entries was to show that path too. But Adam's
first step in bfloat16 moves most entries by one unit. A model-run test of the fix had right pushes merged 2% to 34% off, in 12 of 16 settings. A comparison with the other neighbour
would not do either: the second cast lies the way that earlier rounds went, and so does honest training. The vote is gone (`test_nor_is_a_step_of_one_unit_in_bfloat16`).

**Test:** `test_a_cast_through_both_halves_is_no_change` and the two after it in `tests/checkpoints/test_rounded_extras.py`.

**Still open:** An extra that is loaded in float16 and saved in bfloat16 sends that unit in one entry of sixteen. As in float32, the rounding goes unseen under training that is far larger: 0.011 and 0.0087 of it at ten times the rate. It also does in a tensor of
too few entries, and in a float16 one that began as bfloat16 values and is still close to them.
