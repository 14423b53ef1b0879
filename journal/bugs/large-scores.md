# Malformed scores overran a node's memory

**Found by:** a model-run test of crowds.

**How it showed:** 400 scores of 7.5 MiB took a node of 1 GiB to almost 4.

**Cause:** A site's score or charge could have the 8 MiB of an admin's request, and claimed no memory.

**Fix:** Each may have 16 KiB, which is over ten times a valid one.

**Test:** `test_a_node_gathers_no_large_body_for_a_score` in `tests/ops/test_scores.py`.
