# A second witness for what is confirmed

## The problem

A node saved only its own witness before it gave a receipt. If it then went down and the ledger was put back, the other two nodes had seen nothing, and went on without the upload.
[We had called that an assumption](hearing-witnesses.md#what-no-rule-can-close), though the same note says that a second witness closes it for three nodes. A model-run test then lost a receipt on both ledgers, and a revocation with no timing at all.

The same test showed that a receipt could be in no node's copy of the ledger, since a node did not wait for its own watch.

## The rule

A receipt, a revocation and a withdrawal are confirmed once the node's own view and witness have the write, and another node's too. Any two nodes of three then include one that refuses a ledger without it.
Other changes, and the news of a version, wait for the same for up to 2 s, and not at all if the other nodes have just failed to answer. An admin can so still manage a last node.

The node asks two healthy others while it saves its own, and the quicker counts. Waiting receipts share a question that covers them. A rush has one under way, and other times up to three.

| Option | Outcome |
|---|---|
| Ask the holder of the second copy | Not built. It ties a batch to several nodes, and waits for a slow disk that any other could replace. A revocation has no holder. |
| Ask one node, and another if it is late | Not built. It needs a timer that is right for every disk. The second question costs little, since that node would save its witness within a second anyway. |
| The other node saves the asker's word, without waiting for its own watch | Not built. It changes the witness's format, and leaves the write in only one view. |
| The other node answers yes or no | Built first, and it failed the test of syncs that take 20 s. The question names the asker's newest position, which had moved on, so each answer needed one more save. The answer is now the revision that is saved. |
| Give up after 20 s | Built first, and it failed the same test. A node now waits for as long as another answers, and for 10 s if none does. |

## What remains

- With four nodes or more, or a new and empty one, the two that serve need not include a witness. To close that, all nodes but one would have to be up after a restart of the ledger.
- A witness that shares its disk with a member is rolled back with it. The rule helps if the nodes' own disks are sound, as with SQLite or a ledger on other disks.
- If the second witness's disk is emptied as well, nobody who is up remembers. `test_two_that_missed_it_serve_nothing_while_nobody_tells_them` shows that.

## Costs

- A receipt waits for the later of two saves, and for one round trip between nodes. That was [about 50 ms](cost-of-0.11.0.md) in a small round.
- A last node confirms no revocation or withdrawal, though it is in force there. Nor does it show a receipt that it has not had seconded.

Most of that time is not the disk's. With the folders in memory, on crowded cores, a save took 10.6 ms and a confirmation 33: a save made about 35 calls of the system, and each waits for the interpreter. A write also waited for the answer to an earlier question before its own was asked.

| Change | A save, ms | A confirmation, ms |
|---|---|---|
| Half as many calls | 9.1, 7.7, 8.1, 10.6 | 31.4, 20.6, 19.8, 30.1 |
| And up to three questions at once | 7.4, 7.1, 9.0, 9.4 | 18.5, 15.6, 22.9, 23.9 |

Those are means over the receipts of `exactmerge bench --sites 20 --nodes 3 --ledger etcd --rounds 6 --pulls 0`, in turns. A save also has two syncs in place of three, since the spare file is never read.
**The gain in a whole round is not shown.** On a host that stole cores, one run each gave median receipts of 0.22 s for 0.10.1, 0.26 s with one question and 0.40 s with three. Rounds of 3,000 tiny uploads took 7.8 and 8.1 s on 0.10.1 there, and 10.2 and 10.3 s now. On four crowded cores, 2,000 took 6.9 and 7.4 s against 6.6 and 8.4.

A model-run test found [three answers that the rule had missed](bugs/receipts-and-tokens-without-a-second-witness.md).
