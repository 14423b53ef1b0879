# Padding changed a classifier's score

**Found by:** two model-run tests, of training at a site and of tables.

**How it showed:** A site filed a loss of 0.703 for an FNet whose export had 0.721. CANINE, Nyströmformer, YOSO and ConvBERT differed too, and trained on their padding.

**Cause:** Texts were padded for every family but XLNet, and these ignore the mask in whole or in part.

**Fix:** Texts are padded only for a model that has been [measured](../probing-models.md) to ignore it. Any other gets a pass for each text.

**Test:** `test_a_classifier_scores_a_text_in_a_batch_as_it_does_when_served` in `tests/train/test_probing.py`.

**Cost:** Such a model takes as many passes as texts. So does a script's own classifier in `exactmerge.train.metrics`, since it is not measured.
