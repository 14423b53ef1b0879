# The untouched pull of a Flan-T5 was called another model's

**Found by:** a model-run test of transformers' model families.

**How it showed:** With `lm_head` stored after `shared`, the first step raised `WrongStart` for the encoder's embedding.

**Cause:** transformers builds T5 with four names tied, so both tensors list all four, and the one that was stored last won.

**Fix:** A name goes to the tensor that lists it earliest.

**Test:** `test_a_t5_with_a_head_of_its_own_is_verified_whichever_is_stored_last` in `tests/verify/test_matching.py`.

**Cost:** None.
