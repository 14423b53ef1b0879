# A node read a large ledger again without end

**Found by:** the runs with [a million keys](../resumed-watches.md#whole-runs-in-0101).

**How it showed:** With starved members, one node began its read again 25 times in eight minutes. A second did the same, and rounds stopped.

**Cause:** One late or failed page dropped all the others, and so did a compaction of the read's revision.

**Fix:** [The reader](../reading-the-ledger.md) keeps its pages, and a watch brings them up to date.

**Test:** `tests/ledger/test_long_reads.py`, and `test_a_long_read_outlasts_one_page_that_its_member_is_too_busy_for` in `tests/ledger/test_leaving.py`.
