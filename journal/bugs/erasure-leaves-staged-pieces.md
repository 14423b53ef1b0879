# An erasure left the pieces of a cut upload

**Found by:** a model-run test of the fixes to erasure.

**How it showed:** A push was cut behind a proxy that limits bodies. After `site erase`, the pieces stayed on the node, with the site's name and factors.

**Cause:** Pieces went only with their round or their model, or after an hour.

**Fix:** They also go once their site has no token at that model.

**Test:** `test_a_sites_pieces_go_once_it_is_erased` in `tests/ops/test_staged_room.py`.
