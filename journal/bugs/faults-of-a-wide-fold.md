# Three faults of a fold on 16 servers

The fold's first round of ten national layers had no fault put into it, and yet showed these. Three nodes and a few tiles had shown none.

**Results failed with "the ledger kept changing under this request".** A deferred tile that needs no spill has nothing to store, so its blob is empty, and all such tiles have the same one.
Each record added its two holders to that blob's key, and was guarded by the key. So about 240 records from 16 nodes went one at a time, on the clock, and some lost 20 races in a row.
A record now leaves the key alone if a quorum of live nodes holds the blob. The first guess was the rejoins below, but the failures began before the publish.

**Fifteen disks were called full.** The fold and the next version each had a worst case's room kept for them. The first small write after the publish, that of the receipts, was refused by one node after another.
[They now share it](../disk-room.md#a-fold-shares-the-next-versions-room).

**Nodes summed 95 shards again, though none was lost.** This followed from the last. A full node joins again, to be rid of the results that lost their race, and is absent for a moment.
The others took its folds at once, and went on with them when it was back. The logs show each burst within a second of a rejoin.
A node that has just left now keeps its folds for 10 s, or for 2 s if a closed round waits for them.
