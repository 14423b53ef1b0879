Superseded by [named histories](named-history.md).

# Does this ledger descend from the one that I saw?

A node compares facts, since a ledger that was put back catches up with any revision. That fails once the ledger has moved past the fact:
it keeps one entry for each site, and lets versions go. So [a lost upload went unnoticed](bugs/loss-goes-unnoticed.md).

| Option | Why not |
|---|---|
| Read that round's receipts | They are in a blob, which may have expired, and which a node cannot fetch before it has taken up the ledger |
| A hash of the accepted uploads in each version | A node has usually seen only the first of them. Versions expire too |
| Look for the upload in its site's entry | Works until that site uploads again, which is the next round. Kept as a first check, since it needs no write |
| Look in the entry's recent adapters | Eight rounds only, and a site that sends the last upload again hides the loss of those before it |
| Refuse any ledger that lacks the node's last write | Refuses a copy that lost nothing but heartbeats, which works today |
| A write of the node's own after the facts, looked at only where the facts cannot be compared | Chosen |

Only node `n` writes `beat/n`, and only to a ledger that it has taken up. If a ledger has that key at the revision that `n` noted, or a later
one, it holds all that came before. Forgetting a node deletes the key, so a node that the ledger does not list, or lists anew, asks nothing.

The node saves new facts at once, makes that write, and saves them again with it a quarter of a second later. Writing first was tried, and
dropped: it put off the facts themselves. That is at most 4 more writes a second from each node while uploads arrive, shared with those that requests need anyway.

A node that is stopped between the two saves has its previous write to go by, and the first check.

## While the node runs

A write that lands at a revision which the view has passed proves that the two are of different histories. The node then reads the ledger
afresh. That alone misses a SQLite file that is swapped for one at a higher revision, so the watch also checks that the last change which it
delivered is still there. On etcd a swap breaks the watch, and a watch now stays on the member that gave its snapshot.

## Is the view current?

A renewed lease used to count as proof. A member with a hung disk forwards renewals and stamps them with its own old revision.

| Option | Why not |
|---|---|
| A linearizable read | Passes on a stalled follower while the ledger is quiet, and some releases of etcd answer it stale |
| Write `beat/n` every second | Each write wakes every node, and restarts the sweeps that wait for the revision to move |
| A transaction that changes nothing, once a second | Chosen. etcd puts it through the member's log and takes no revision for it |

A node that has had a real write within the second skips it. An idle ledger takes no revisions, as before, but each etcd member syncs its log about
once a second for each node.
