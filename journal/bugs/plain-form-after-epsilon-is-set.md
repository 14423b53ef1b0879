# A push with curl was merged although the settings named an epsilon

**Found by:** A lead from a model-run test of the clients.

**How it showed:** The admin set `epsilon`. `push`, `train` and a Learner refused to send an update without noise. The same two files got a receipt from curl.

**Cause:** Only the Python client looked at the setting.

**Fix:** A node refuses a form as `not_private` unless it has the metric `epsilon`. The rule is checked with the write that accepts the upload, and a repeat
of one that counts still gets its receipt. Two other ways were weighed, and not built:

- Refusing before the body is read would keep a large adapter at its site. But such a refusal cannot name the upload, so it is not final, and it would meet repeats too.
- Refusing packs as well would stop the `push` of 0.5.0, whose manual says that it only warns.

**Test:** `tests/ops/test_private_forms.py`.

**Cost:** A curl site that adds its own noise must send the metric. A refused form has reached one node, which deletes it and copies it nowhere.
