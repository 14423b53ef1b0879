# The regional cache served a deleted model's tensors

**Found by:** a model-run test of pull and push.

**How it showed:** A site of a new model read the cached `fixed` of a deleted model of the same name, by giving the old id.

**Cause:** The cache keeps a file under `?model=ID` and asks a node whether the caller may have it. The node ignored that
parameter.

**Fix:** A node answers `not_found` for another id, as it does for another manifest.

**Test:** `test_a_file_is_not_vouched_for_under_another_models_id` in `tests/ops/test_answers.py`.
