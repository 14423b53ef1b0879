# Idle models took a node's whole event loop

**Found by:** a model-run test of crowds.

**How it showed:** With 100 models under `--best`, an idle node took 0.95 of a core, and `status` 10 s.

**Cause:** Each model's ranker walked the rows of all models four times a second, to see whether a score had come.

**Fix:** The view counts each book's rows as they change.

**Test:** `test_a_books_rows_are_counted_without_a_walk_and_through_a_restore` in `tests/rounds/test_scores.py`.
