# Plain `train` on BigBird is refused for own code

**Found by:** a model-run test of training.

**How it showed:** `train` trained a whole round and exited with 3. It named transformers' own `BigBirdSelfAttention`.

**Cause:** For rows of up to 704 tokens the model swaps that module in. The verifier compares it with a twin that still has the sparse one.

**Open.** Left to try: let a child pass if its parent's own code assigns it, and its class is from the parent's file. By reading, one short record switches the attention for all later ones, which private training must not allow.

**Test:** `test_plain_training_of_bigbird_has_no_own_code` in `tests/train/test_open_classifiers.py`, which is expected to fail.
