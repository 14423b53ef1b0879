# One long text crashes a RoBERTa classifier

**Found by:** model-run tests of training and of records.

**How it showed:** `train` and `evaluate` ended with `index 514 is out of bounds`. The tokenizer stated no `model_max_length`. Eight related families and MPT did the same.

**Cause:** `longest` takes `max_position_embeddings` for the number of tokens. These families count their positions from the padding token's id plus one, and MPT names its limit `max_seq_len`.

**Fix:** The limit leaves out the rows of the table of positions up to its own `padding_idx`, and MPT's `max_seq_len` is read. `tests/train/test_probing.py` holds that limit against four families.

**Test:** `test_a_long_note_is_truncated_to_what_roberta_takes` in `tests/train/test_open_classifiers.py`.
