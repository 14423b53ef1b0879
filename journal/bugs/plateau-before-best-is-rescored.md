# A programme ended before its best version was scored again

**Found by:** a model-run test of backups and scores.

**How it showed:** After a change of `length` and a request to score all kept versions again, `--plateau 1` ended a programme whose every version improved.

**Cause:** A new version's scores had to be whole, but the best's only had to come from the usual sites. So new scores were compared with old ones.

**Fix:** The same rule holds for both.

**Test:** `test_a_new_version_is_not_counted_against_scores_of_the_best_that_are_being_replaced` in `tests/rounds/test_scores.py`.

**Cost:** A request for the best version can delay the end by two rounds.
