# `train` succeeded for a site with no upload

**Found by.** A model-run test of the training connectors.

**How it showed.** Exit code 0 came from `--until` after its last round, and from a second site whose folder refused the
adapter as the first site's.

**Cause.** A run of no rounds was not judged, and the folder's refusal has the code of the cluster's "you already
count".

**Fix.** Both cases are judged by the site's receipt.

**Test.** `tests/train/test_taking_part.py`: `test_train_fails_for_a_site_that_has_no_upload`.

**Cost.** The cluster shows only the last receipt, so a run with no round left also fails if that one was set aside and
an earlier one counted.
