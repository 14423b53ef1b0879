# A second carry at rank 0 was refused

**Found by:** a model-run test of the clients.

**How it showed:** With `lm_head` as a target, about every other second `pull --carry` of one folder said that it was trained on another base.

**Cause:** The first carry gave the same factors a proof on the next version. The order of two hashes then chose between the proofs.

**Fix:** The pull that the folder's own proof names goes first. Without one, a training's proof goes before a carry's.

**Test:** `tests/train/test_carried_twice.py`.

**Cost:** None.
