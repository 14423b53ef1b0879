# A loop with `--carry` was stuck after a take-over

**Found by:** a model-run test of the sites' clients over many rounds.

**How it showed:** A wider model took the site over. Every `pull --carry trained` then exited with 3 for the adapter's shapes.

**Cause:** The folder was read with the new layout before the models' ids were compared.

**Fix:** The adapter's stamp is looked at first, and another model's work is dropped with a warning.

**Test:** `test_work_for_a_model_of_other_shapes_is_dropped_after_a_take_over` in `tests/client/test_carry.py`.
