# A late take-over undid its undoing, or took a later model's sites

**Found by:** model-run tests of the admin's roles and of suspects.

**How it showed:** A take-over with a revision and a key came once more, and moved the sites again after the admin had moved them back. It also moved those of a new model with the source's name.

**Cause:** It left no outcome, and was checked against the receiving model alone.

**Fix:** Each of its writes is checked against both models, and leaves an outcome under both. The last one holds the answer, for a repeat. Without a revision it is made only if neither model has had a take-over or a namesake. A site that returns also keeps its first round, so `site list` no longer says "counted in 5 of 0".

**Test:** `test_a_late_or_repeated_takeover_moves_nothing` in `tests/ops/test_takeover.py`.

**Cost:** Four more outcomes in the ledger for each take-over.
