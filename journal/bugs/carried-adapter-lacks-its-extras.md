# A carried adapter lacked the extras that its config named

**Found by:** a model-run test of the clients.

**How it showed:** A fresh adapter that left the model's extras frozen was carried into a pull at rank 16. PEFT could not load the result, and `push` refused it. The fix's own test showed a second case: at rank 0, an adapter with only some of the extras was carried, and training on from it was refused as a wrong start.

**Cause:** The carry wrote only the extras that the late work had, into both the weights and the proof. The pull's config names all of them, and a model in memory has all of them.

**Fix:** The proof lists the other extras as unmoved. Under the pull's config, the weights hold them as the version has them.

**Test:** `test_work_without_some_extras_is_carried_whole` in `tests/train/test_carried_extras.py`.

**Cost:** A carry also folds and hashes the extras that were not trained.
