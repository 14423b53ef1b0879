# A recovery dropped a version that a silent node still had

**Found by:** a model's reading of [the fix for expired files](recovery-calls-expired-files-lost.md), and then shown on three real nodes.

**How it showed:** A lower `keep_versions` deleted version 1 while one node was down. A recovery from an earlier copy, with that
node still down, dropped the version, though the node then came back with all of it. The listing had only counted files.

**Cause:** A file counted as gone if it was on no node that answered.

**Fix:** No version is dropped while any node does not answer. Otherwise `recover` names those that it drops.

**Tests:** `test_a_version_that_has_expired_since_a_copy_stays_if_a_node_that_may_have_it_does_not_answer` and the next one in `tests/recovery/test_admins.py`.

**Cost:** If the silent node lacks them too, such a version passes for lost until `keep_versions` lets it expire again.
