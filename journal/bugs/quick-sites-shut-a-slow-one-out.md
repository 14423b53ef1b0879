# The fault tests' quickest sites shut a slow one out

**Found by:** repeats of `test_admins_changes_keep_their_promises_under_every_kind_of_fault`, with about 190 runnable threads on 32 cores.

**How it showed:** Two of the first 15 runs ended with "shut out": one site had no upload accepted within 90 s of the last fault.

**Cause:** The test. Its rounds close after 4 s if they have two uploads, and under that load a pull and a push took 3 to 9 s. So only the two or three quickest of seven sites counted in a round,
and there were six rounds. Every refusal was a true `round_closed`.

**Fix:** For the first half of that wait all sites compete as before. In the second, those that have been served make no new upload, so the round stays open for the rest. The limit and the checker's rule are unchanged.

**Test:** The same. The planted bug `shut_a_site_out` in `tests/simulation/test_seeds.py` is still found.

**Cost:** A site that the nodes starved only while others compete would now pass, unless a refusal is unfair by the checker's other rules.
