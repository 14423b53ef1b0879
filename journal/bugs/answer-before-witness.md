# A node answered before it saved its witness

**Found by:** a model-run review of the known issues.

**How it showed:** A node gave a receipt and was killed. The ledger was put back to just before that upload, and the node took it up without a word.

**Cause:** A task saved the witness every 0.25 s. Only the end of a token waited for it.

**Fix:** A receipt, any other confirmed change and the news of a version now wait for the witness. All that wait share one save.
No push gets its receipt without it. At first its repeat did, by the route that tells where a cut upload stands.
The other answers go ahead if the save fails or has taken 2 s, since an admin must be able to drain a node whose disk hangs, and sites must read from it.

We had refused this for its cost, unmeasured. The first try saved beside the task, so an answer could wait for three saves, and a simulated site on a disk with syncs of 2.5 s gave up. Now there is one saver.

**Test:** `test_a_node_that_is_killed_just_after_an_answer_refuses_a_ledger_that_lacks_it` in `tests/recovery/test_sites_as_witnesses.py`, and
`test_no_repeat_of_a_push_gets_its_receipt_before_the_witness_has_it` in `tests/ops/test_remembering.py`.

**Cost:** One or two saves of a small file before such an answer. No upload keeps its place in the node's window for that.

| | Before | After |
|---|---|---|
| `site add` on 3 nodes, medians of 25 in three runs, on a loaded machine | 19, 15, 20 ms | 23, 18, 18 ms |
| A small push, likewise | 68, 56, 61 ms | 64, 55, 60 ms |
| 60 simulated sites at 4 nodes, with syncs of 2, 20 and 100 ms | 2.78, 3.67, 6.57 s | 2.78, 3.71, 6.53 s |
