# A returning node went on with a ledger that the others refused

**Found by:** a model-run test of pairs of faults.

**How it showed:** One node of three was down while version 2 was published and a token was revoked. All members were rolled back
to before that, and the two other nodes refused the ledger. The third returned, gave out version 1 as the newest, gave a receipt,
published another version 2 and served the revoked site.

**Cause:** A witness guarded only its own node's writes. The refusing nodes still renewed their leases, which the rolled-back ledger
also had, and took copies. So they were the storage quorum of a node whose own witness had no objection.

**Fix:** A witness now counts at the other nodes too.

- The answer to a copy names the positions that its holder has seen, and the sender counts the copy only if its own ledger includes them.
  Every receipt and version needs such a copy, so this holds before the holder has noticed anything, and rests on no timeout.
- A node that refuses the ledger lets its lease end and takes no copy. That also stops a sender of 0.7.0, which does not read the positions.
- Before it joins, a node asks the others for their witnesses, and waits until the ledger includes them. The first two alone would
  leave it serving old versions and revoked tokens, since those need no copy.

A later model-run test found two faults in the third part. It dropped a witness of another ledger, so a node that had missed a recovery
served a ledger from before it. Now a witness that has retired this ledger counts. And it asked only once, so nodes waited for good for
one that was put back to the same snapshot 15 s later, while `recover` found nothing to do. Now a waiting node asks again every 3 s,
and tells `recover` that it is stuck. A silent node's last answer stands.

That left out a node that reached no such witness at its start, or that never restarted. [A later fix](unaware-nodes-serve-rolled-back-ledger.md) replaced the third part.

**Test:** `tests/recovery/test_returning.py`, one for each part.

**Cost:** A start takes up to 0.25 s more while a node hangs, and 2 s more if all others do. A copy may wait for the sender's watch to
catch up with the holder's. A node that reads only from a stale member for 3 s loses its lease.
