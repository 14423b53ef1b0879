# I-BERT with its norms as extras got no proof

**Found by:** a model-run test of the verifier's fixes.

**How it showed:** A right run under plain PEFT was refused as unverified.

**Cause:** Its norms hold buffers that gather ranges and act on nothing. The verifier left them out, but they are extras too, so no proof matched the saved adapter.

**Fix:** Such an extra is in the proof. It may change between steps, and need not match when a run resumes.

**Test:** `test_an_i_bert_with_its_norms_as_extras_is_verified` in `tests/verify/test_matching.py`.
