# Two nodes that reached only the ledger held up a round

**Found by** a model-run test of the core under load.

**How it showed.** Two nodes of five lost the other three, and acknowledged an upload between them. The round waited for "the merge" until the network was mended.
The site was not asked to send again, and `drop` was refused.

**Cause.** The two told the ledger only that they were slow, so their copies counted as reachable.

**Fix.** A node also says that it is cut off. While such nodes are a minority, their copies do not count as reachable. So the upload is asked for again, `status`
names it, and an admin may drop it. When half or more say so, nobody can tell which side is whole, and all count as before.

**Test.** `test_an_upload_is_asked_for_again_if_its_holders_reach_the_ledger_and_no_other_node` in `tests/simulation/test_confirming.py`.

**Cost.** A site may send an upload again during a cut that would have healed.
