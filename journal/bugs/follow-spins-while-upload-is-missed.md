# `evaluate --follow` asked without a pause while an upload was missed

**Found by:** a model-run test of `evaluate --follow` beside faults and the admin's commands.

**How it showed:** A closed round missed the site's upload, which the command's folder lacked. It asked the cluster, and logged a line, up to 399 times in 10 s.

**Cause:** The cluster answers each poll at once for as long as it misses the upload.

**Fix:** In that state it waits through `troubles.watch`, as `train` does.

**Test:** `test_it_pauses_while_the_cluster_misses_the_sites_upload` in `tests/train/test_follow.py`.

**Cost:** In that state it hears of a version or a request up to 20 s late.
