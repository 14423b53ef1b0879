# An MLX adapter for GPT-NeoX was refused as made for another model

**Found by.** An earlier model-run test.

**How it showed.** The refusal named `model.h.0.attention.dense` as no part of the base.

**Cause.** MLX-LM renames `gpt_neox.layers` to `model.h`. It does not reorder or scale those weights.

**Fix.** The name is mapped back for that family.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_mlx_names_for_gpt_neox_are_followed`.

**Cost.** None.
