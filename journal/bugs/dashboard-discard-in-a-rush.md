# A discard could not get through while uploads poured in

**Found by:** a model's reading of the journal.

**How it showed:** It was refused each time, since the number of uploads had changed. The journal had it as a price.

**Cause:** The request states the number that its dialog showed.

**Fix:** In an open round of 20 or more, the dialog says that later uploads go too, and the request states no number.

**Test:** `test_dialogs_keep_up_with_the_uploads` in `tests/ops/test_dashboard.py`.
