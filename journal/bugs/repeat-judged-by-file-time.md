# A counted push was called refused by the time of its file

Superseded by [receipts for a model's life](../receipts.md), as far as the search for an earlier push goes.

**Found by:** a model-run test of links and clocks.

**How it showed:** A push counted, the site pulled, and then repeated the push from a copy that `cp -r` had made. It got `wrong_start`,
which says that the upload never counts.

**Cause:** The same seed and records can give an undone round's bytes again. To tell that from a repeat, a push compared the file's time
with the pull's.

**Fix:** The adapter's proof or stamp decides. The same bytes are new work only if the verifier has proved them from the present pull.

We first removed the times altogether. But a fresh adapter without a proof names no start, so its copy and its repeated training are equal
byte for byte, and new training got an undone round's receipt again. For that adapter alone the time still decides, and the refusal names
the round that accepted it.

**Test:** `test_a_repeat_gets_its_receipt_whatever_the_time_of_its_files` in `tests/client/test_carry.py`.

**The rest:** Training gives the same bytes only from the same weights. So while the kept versions show that the first upload stands, the time has no say, and the copy gets its receipt
(`test_a_copy_of_an_adapter_that_names_no_start_gets_its_receipt_after_a_pull`). Two tests expected a refusal there. They now expect the old receipt, and no new one.
