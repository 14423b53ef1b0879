# A long text crashed a RoBERTa classifier, and any text an XLNet

**Found by:** two model-run tests, of training at a site and of tables.

**How it showed:** With a tokenizer that states no limit, `train` ended with `index 514 is out of bounds`. On XLNet it ended with an `OverflowError`.

**Cause:** `max_position_embeddings` was taken for the number of tokens. RoBERTa's table begins after its row for the padding, XLNet states -1, and MPT has `max_seq_len`.

**Fix:** The limit leaves out the rows up to the table's own `padding_idx`. A limit under 1 is none, and MPT's is read.

**Test:** `test_the_longest_text_is_the_longest_that_the_model_takes` in `tests/train/test_probing.py`.
