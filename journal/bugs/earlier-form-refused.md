# A form that had counted was refused after a later upload, or once its start had expired

Superseded by [receipts for a model's life](../receipts.md), as far as the search for an earlier push goes.

**Found by:** a model-run test of the clients. It is what [the first fix](form-repeated-from-workspace-refused.md) left.

**How it showed:** `push` gave `wrong_start` for an adapter that curl had brought in.

**Cause:** An adapter without a stamp was read only against the start of the site's last upload. And we took an expired start for the end of any reading, though only extras are read against one.

**Fix:** After a refusal, such an adapter is looked for in each round whose version is kept, and in that of the site's last upload. The pulled version stands in for an expired start. Only the right reading gives an upload's digest, so a wrong one finds nothing.

**Test:** `test_and_so_it_does_after_later_uploads` and the next in `tests/client/test_vouched_repeats.py`.

**Two regressions:** A model-run test of the fix found that each wrong guess was filed as a late push, and that an excluded last upload made any adapter pass for set aside. The search now has a route that records nothing, and compares the last upload by its digest. See `test_the_search_files_no_refusal_and_is_not_misled_by_an_excluded_upload`.

**Cost:** The refusal of an adapter without a stamp took two readings and up to three requests for each kept version, [until that made late sites later](late-site-searches-itself-late.md). If it has extras, their starts are downloaded, so one that is refused as late is still looked for only in the last round.

## What remains

Once the round's version has expired and the site has uploaded again, no receipt is left. The adapter is then just like one that was never sent, and both get the refusal that tells the usual cause. It counts once all the same. A case of the second test shows that, and is expected to fail.
An adapter with extras is also refused once its start has expired, since its digest depends on that start. `test_and_with_extras` shows that.
