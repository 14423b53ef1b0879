# Batch norm's statistics moved in a verified run, and were lost

**Found by:** a model-run test of known bugs and leads.

**How it showed:** Plain PEFT trained a MobileViT to 95% right. The export of that one site's round got 50%.

**Cause:** The verifier looked only at parameters. Training mode moves the statistics, which are buffers, and no upload carries them.

**Fix:** Buffers are compared and watched as parameters are. The first pass has moved the statistics by the first step, so the run stops there, and is
told to call `exactmerge.train.hold_statistics`. To hold them unasked was weighed: the verifier is on in any process that pulls, and would silently
change how that process trains its other models.

**Test:** `test_batch_norm_must_keep_its_statistics` in `tests/verify/test_matching.py`.

**Cost:** A script for such a model needs one more line.
