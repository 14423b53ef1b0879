# Part of an upload outlived its model

**Found by:** a model-run test of the operator's tools.

**How it showed:** Staged pieces of a cut push were still on a node's disk long after `model delete`, which promises seconds.

**Cause:** Only time removed them.

**Fix:** A site's pieces note their model, and go within seconds of its deletion. The admin's own pieces, of a creation or a
restore, name no model and keep their hour.

**Test:** `test_staged_pieces_hold_no_open_file_and_go_with_their_model` in `tests/ops/test_answers.py`.
