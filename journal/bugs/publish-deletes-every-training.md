# A large round's publish put every node's watch out of step

**Found** by closing a round of 30 uploads on four nodes, with 50,000 more [keys of trainings](../cheap-uploads.md#choices) in etcd. It was never released.

**How it showed.** The close took 8.5 s, against 0.6 without those keys, on a busy machine. Nodes gave up their watches twice, and said that their views were behind.

**Cause.** The publish deleted all of the round's keys. etcd spends [about 30 µs](../overload.md) on each for every node that watches, and no node sees the version until it has them all.
By that rate, a national round would have cost each of three members 5 CPU s, while all sites waited.

**Fix.** The key names its round, so it can stay. The collection deletes those of past rounds afterwards, about 2,000 at a time. The same close took 0.5 s with no warning, and the keys were gone 6 s later.

| Other options | Why not |
|---|---|
| Delete them with the round's uploads | That write is already as large as a watch can bear |
| Each accept deletes its site's earlier key | A key for each site would stay, and fewer accepts would fit in a transaction |

**Test.** `tests/rounds/test_unverified.py`, `test_a_large_rounds_trainings_are_forgotten_in_pieces_and_not_by_its_publish`.

**Cost.** One more write to the ledger for each round, or up to 16 for a large one, after the publish.
