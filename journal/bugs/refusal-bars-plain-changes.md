# A refused change made later ones need a revision

**Found by:** a model-run test of the fixes to the admin's tools. [The rule on changes of unknown
age](late-change-by-plain-http.md) had caused it.

**How it showed:** After a deletion with a wrong id was refused, every change without a revision got 428.

**Cause:** The rule counted every outcome on record, and a refusal has changed nothing that could be undone.

**Fix:** It counts only those that were granted.

**Test:** `test_a_refused_change_bars_no_later_one` in `tests/ops/test_late_changes.py`.
