# The fault tests' quickest sites shut a slow one out

**Found by:** repeats of `test_admins_changes_keep_their_promises_under_every_kind_of_fault`, with about 190 runnable threads on 32 cores.

**How it showed:** Two of the first 15 runs ended with "shut out": one site had no upload accepted within 90 s of the last fault.

**Cause:** The test. Its rounds close after 4 s if they have two uploads, and under that load a pull and a push took 3 to 9 s. So only the two or three quickest of seven sites counted in a round,
and there were six rounds. Every refusal was a true `round_closed`.

**Fix:** None. We tried letting the sites that had been served make no new upload in the second half of that wait. A model-run check of that change found it less strict:
a site that the nodes starve only while others compete would pass. So it was taken back, and the test needs a machine on which a pull and a push fit into 4 s.
