# A pause during the replay of a log lost a confirmed upload

**Found by:** a model-run test of the ledger's members and of recovery.

**How it showed:** The members lost power just after two writes, and the last one's supervisor was paused for 5 s while `recover` read its
data. The command said "Nothing was lost.", and the round lacked an upload that had a receipt.

**Cause:** Nodes' leases ran out in the scratch etcd, and each took a revision. A later guard on an exact revision then failed, and passed
for one that had failed the first time. Alarms were not replayed either, so writes after a cleared no-space alarm failed in the same way.

**Fix:** The replay reads the database's leases, follows the log's grants and revocations, and compares the result with the scratch etcd's
list. If one is missing it begins again, and after five tries it calls the data unreadable. It replays alarms too.

**Test:** `test_a_replay_gives_each_write_its_revision` in `tests/ledger/test_founding.py`.

**Cost:** A replay that stalls is made again.

Longer leases were weighed. etcd's least lease follows its election timeout, so it ends at 75 s and slows the scratch etcd's start, and a
longer pause would still pass unseen.
