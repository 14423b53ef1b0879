# A push that was tried again passed the setting epsilon

**Found by:** a model-run test that traced the promises through the code.

**How it showed:** A link cut an upload, and the admin set `epsilon` while `push` kept trying. The upload had no noise, reached a node ten seconds later, and counted.

**Cause:** A node checked only forms, since the client of a pack looks at the settings. It does so once.

**Fix:** A node checks every upload, before it asks for the body and again as it accepts. Only one whose receipt a restore has lost is exempt, if its sender says so.

**Test:** `test_a_form_that_is_refused_for_its_start_ends_a_pack_on_its_way` in `tests/train/test_routes.py`.

**Cost:** A site of 0.10.1 cannot say so. If a restore loses its receipt and the model has got an `epsilon` since, that upload does not count.
