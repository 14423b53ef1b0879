# A late site searched for so long that it was late again

Superseded by [receipts for a model's life](../receipts.md), as far as the search for an earlier push goes.

**Found by:** a full CI run with about 130 runnable threads on 32 cores. `test_admins_changes_keep_their_promises_under_every_kind_of_fault` ended with "shut out". Its record was not kept,
so we cannot say which of the two causes below decided that run. Both repeat.

**How it showed:** With six copies of the test on four cores, five runs ended so, on that commit and after the fix of its unfair `set_aside` refusals. The sixth missed the 90 s for a new round, with a slow ledger.
A refused push at rank 0 took 6 to 10 s in the median and up to 49 s. Any other refused push took under 3 s in the median.

**Cause:** [The search for an earlier form](earlier-form-refused.md). A fresh adapter has no stamp, so after any refusal it was read against every kept version, and each reading was looked up.
That made 29 requests, against 5 with one round behind it. The test's rounds close 4 s after they open, so the site missed the next one too.

**Fix:** One request, `GET /v1/models/{model}/uploads`, lists the site's uploads in the kept rounds. Only a round with an upload of the same weight is read against, and the digests are compared at the site.
It replaces the route that looked up one guess, which no release has. A cluster of 0.7.0 has neither, so there only the last upload is compared.
With four copies on four cores, the median refusal at rank 0 went from 3.1 to 4.4 s down to 1.0 to 1.8 s. Other refusals take about 1 s.

**Test:** `tests/client/test_late_pushes.py`.

**Cost:** A site that always claims the same number of examples still makes two readings for each kept round that it took part in.

## What remains

[The test needs a machine on which a pull and a push fit into 4 s](quick-sites-shut-a-slow-one-out.md). After the fix we ran the tests of `test_schedules.py` 19 times, four at once on four cores that other work used too.
Five runs ended with "shut out", and no other rule was broken. In those five the median pull took 1.9 to 3.5 s. With six copies and no fault at all it took 5 to 7 s, and 10 of 11 such waits failed.

The workload makes it worse. After `round_closed` a site waits only 1 s for the new version. If the merge takes longer, it pulls the old one, trains for the closed round again, and so starts the next one late.
And the roll call that is meant to keep a round open for 10 s binds only the closer, not the policy's deadline. We changed neither, since both are the fault test's workload.

**Ruled out,** in the eight waits of over 90 s that we read call by call: a cap, an exclusion or a refusal that stuck, a thread that had died, and a node that kept a site waiting for good.
Each site went on pulling and pushing, and its refusals were `round_closed`.
