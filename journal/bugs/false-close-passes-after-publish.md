# A close on a false condition passed once its round was published

**Found by:** A lead from a model-run test of the nodes.

**How it showed:** A close with `if_uploads=9` of a round with two uploads was refused as `conflict`. After the publish the same request got 200, so an admin who had
reviewed other uploads was told that the version was theirs. So it was with `if_enough`.

**Cause:** A close of a published round was taken for a repeat, unless it had `if_hold`.

**Fix:** It is judged by the version's number of uploads, or gets `forgotten` once that has expired. An exclusion can change the number after a right close, so a close
with a condition and an `Idempotency-Key` keeps its outcome, which its repeats get. One without a key keeps none after the publish: a script's closes would use up the 10,000.

A model-run test of this fix got `stale` for two closes that were right: the repeat of one that 0.5.0 had made, whose outcome has another name, and a second admin's of a published
round. Both names are now looked for, and a close of a published round that has no outcome writes none.

An exclusion or a rollback of a published round needs no such rule. It passes only if those very uploads were set aside, or that very version restored.

**Test:** `test_a_close_on_a_false_condition_does_not_pass_for_done_once_the_round_is_published` in `tests/ops/test_late_changes.py`, and the three after it.

**Cost:** A close with a key and `if_uploads` or `if_enough` takes one of the 10,000 outcomes.
