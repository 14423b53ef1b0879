# The best version hid a newer one that nobody had scored

**Found by:** a model-run test of others' reports.

**How it showed:** After `train --rounds 1 --held-out`, `export --version best` wrote the untrained base without a word.

**Cause:** Sites score the version that they train from, and nothing told an unscored version from a worse one.

**Fix:** The ranking lists the newer versions that were not compared with the best. `status` names them, and each use of `best` in a pull or an export warns. Making `train` wait for the last version would hold a site for a whole round after its work.

**Test:** `test_a_newer_version_that_nobody_has_scored_is_named_beside_the_best` in `tests/ops/test_scores.py`.
