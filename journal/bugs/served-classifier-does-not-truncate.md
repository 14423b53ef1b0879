# A served classifier does not truncate

**Found by:** a model-run test of records.

**How it showed:** `train` took a long note, and the export raised `RuntimeError` on it under the manual's lines. So did 12 of 18 tiny models.

**Cause:** The pipeline truncates only if it is asked to. The manual does not ask, and the export does not state the limit that the sites used.

**Open.** Left to try: ask for it in the manual and the model card, and write the limit into the export's tokenizer.

**Test:** `test_a_served_classifier_answers_a_long_note_that_its_sites_would_take` in `tests/train/test_open_classifiers.py`, which is expected to fail.
