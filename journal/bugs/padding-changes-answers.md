# `exact_match` depended on the batch for RWKV and BART

**Found by:** a model-run test of a whole programme, as a lead.

**How it showed:** Of six questions to a random model, RWKV answered all six differently in a batch than alone, and BART's decoder five. Nine other classes gave the same answers.

**Cause:** Questions are padded on the left. RWKV ignores the mask, and BART counts the padding among the positions.

**Fix:** Only a class that takes its positions as an input and keeps no recurrent state gets padding. For any other, a batch has questions of one length.

**Test:** `test_no_answer_depends_on_the_other_questions` in `tests/train/test_metrics.py`.

**Cost:** Smaller batches for such classes, among which Mamba and BLOOM were right before.
