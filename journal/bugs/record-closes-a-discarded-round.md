# The clients' record closes a round that was discarded

**Found by:** CI, where `test_a_true_record_passes_and_each_corruption_of_it_is_caught` failed. The log's excerpt had only verdicts that held.

**How it showed:** One run of 64 under load failed in the same way: a restore's close was refused, since "round 4 was discarded".
We had first suspected the verdict on the rounding's bias. Its worst run was 2.5 deviations of the 6 that it allows.

**Cause:** The test was wrong. A snapshot can lie between a discard and its publish. The restored round then goes on by itself, and a close is refused, as the manual says.

**Fix:** The record waits for that version. The verdict demands that the admin had asked for it, and that it has the very weights that were named. A failure now prints only the broken verdicts.

**Test:** `tests/independent/test_judge.py`.
