# Changes to a few frozen entries went unseen

**Found.** The journal admitted it, and a model-run test that rebuilt situations from public bug reports showed it.

**How it showed.** A site clipped its frozen weights at four deviations, which changed 319 entries. The push was accepted, and the
export's logits were off the site's by 0.37 of the round's change.

**Cause.** Of a large tensor only one entry of each row and column was looked at.

**Fix.** Every byte is hashed.

**Test.** `tests/train/test_frozen.py`, `test_one_unit_in_one_entry_of_a_large_tensor_is_a_change`.

**Cost.** The hashing, which [training-state.md](../training-state.md) times.
