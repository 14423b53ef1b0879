# A model that had been cut to half its layers was verified

**Found by:** a model-run test of the clients and connectors.

**How it showed:** At rank 0 it was merged, with logits 109% off.

**Cause:** An absent layer was noticed only if the pulled adapter had factors for it.

**Fix:** A parameter of the published class may be absent only if no other layer has its like, as when a whole vision tower is dropped.

**Test:** `test_a_whole_tower_may_be_dropped_but_no_layer` in `tests/verify/test_matching.py`.

**Cost:** None.
