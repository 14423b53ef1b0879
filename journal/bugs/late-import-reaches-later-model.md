# A late `site import` reached a later model of the same name

**Found by.** A model-run test of the admin's tools.

**How it showed.** A node was paused with the import in hand. The model was deleted and another created. The node woke,
and the deleted model's token could fetch the new weights.

**Cause.** The import sent its own request, without the ledger's revision that every other change states.

**Fix.** It shares `client/admin/changing.py: enrol_all` with `Admin.add_sites`.

**Test.** `tests/ops/test_repeats.py`: `test_a_late_import_reaches_no_later_model`.

**Cost.** Nothing.
