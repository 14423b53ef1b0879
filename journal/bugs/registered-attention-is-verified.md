Superseded by [naming a script's own code](../naming-own-code.md).

# A script's own attention was verified

**Found by:** a model-run test of the clients.

**How it showed:** An attention from `AttentionInterface.register` gets no mask, so the model read the tokens that it should predict. It kept the proof, and the merged answers were 82% off.

**Cause:** The probe did not look in transformers' tables of attentions and masks.

**Fix:** A script's function there, under the name that a config uses, is compared with the eager attention.

**Test:** `test_a_registered_attention_is_judged_too` in `tests/verify/test_altered_code.py`.
