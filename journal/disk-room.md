# The room that must stay free

Only a publish frees room, since versions and uploads expire by rounds. So each kind of write leaves room for all that a
publish needs before it. `rounds/cluster/disk_room.py` has the rule.

| Write | Leaves free |
|---|---|
| Any | 512 MiB for the ledger and the logs, or an eighth of a smaller file system |
| A result, a manifest, a copy that a quorum lacks | Nothing more |
| An upload or its staged pieces, a piece of a new or restored model | The node's share of the next version of each round that has begun, and of its own model's |
| A copy beyond a quorum | That for any one more model, and those rounds' uploads as well |

A round's uploads are taken to be as large as each site's last, and at least a quarter of a version.

## A fold shares the next version's room

A version's room is kept for the worst case, 11 bytes a weight, and most take 3. A fold at first had as much again.
On 16 disks of 25 GB, which held about 11, that made 18 GB of reserve, and [15 of them called themselves full](bugs/faults-of-a-wide-fold.md) at the publish.

While a fold is under way, the reserve is now the worst case of one version, or what is left of the fold and one version at the size of the last, if that is more.
So the fold always fits. The version after it would wait for room only if it and the fold were both far larger than the last.

## Third copies make way

Second copies may take the reserve, since safety comes first. So a death can leave disks with third copies in the room that a round needs.
A node gives those up (`store/care/shedding.py`) only if all of these hold:

| Condition | Without it |
|---|---|
| It has turned away a result or a second copy, or an upload while some node is out or another can take the copy | Disks that are simply too small would drift to two copies of everything, where they now refuse uploads |
| Fewer than a quorum of nodes have room | One full node of three would drop its copies, though the other two carry the rounds |
| Its third copies are enough for what it turned away | Another program that fills the disks would cost every third copy, and gain nothing |
| The copies that stay have just been read, and lie in two zones if they did | It could delete one of only two good copies |

It frees as much as a third copy must leave, or each of a round's results would wait for its own turn. From the base and the newest version it
takes only what the refused write lacks.

## Old copies move to a node with room

A new blob can lie on a replaced node and one other, while the only nodes that may make its third copy are full. [Three earlier rules](bugs/replaced-node-leaves-others-full.md) let the full node decide, and failed:
it cannot know another's room from the ledger, so copies never came to rest.

Now the node with room decides, since it knows its own. It fetches an old blob, and one write puts it in the full node's place among the holders. The full node then finds an unlisted copy, which it already deletes once the others have been read. So no blob ever has fewer copies for a move, and neither the ledger nor the rule for surplus copies has changed.

Only a node that may make none of the lacking copies takes any over. So givers and takers are different nodes for as long as the same copies are lacking, and moves end. A node moves at most the lacking bytes every 10 s, and only while the sites leave room.

| Rounds before a node is added | Blobs | Short of a copy before | After | Changes of holders in 150 idle seconds |
|---|---|---|---|---|
| 4 | 25 | 6 | 2 | 0 |
| 8 | 37 | 2 | 0 | 0 |
| 12 | 49 | 2 | 0 | 0 |

These are simulated. No rule can mend the first row: two copies of everything are 365 KB, and the three full disks have 313 KB beside their reserves.

## Staged bodies make way

A body that arrives in pieces frees its room only once it is whole, so half-sent bodies can keep each other out. `flow/staged.py` has the rule.
A write that lacks room drops the bodies that have had no piece for two minutes, and then the uploads whose names come after its own, the last
first. A result goes before all of them. Nothing is dropped unless that is enough, nor where the bodies that are being stored will free enough.
Each piece asks for room for its own body once more, which the request that uses it will need. A body that is turned away, and would be
even with no other there, goes after all others on that node, until the room that it asked for is there.

## What was weighed

- **A body claims its whole size with its first piece.** A piece does not tell that size, and a balancer deals the pieces to all nodes. Two
  bodies could each hold one node and wait for the other's.
- **The fullest body goes on, or the oldest.** Nodes would disagree on which that is, and drop each other's choice. All agree on a name.
- **Moving copies until the disks are even.** It would copy much that is about to expire anyway. Copies move only when a round needs their room.
- **Second copies leave the version's room.** Published versions would stay on one disk so that a round can go on.
- **Third copies leave only the version's room.** The round under way is then published, but the copies take all that
  expires, and no upload fits again. Hence the room for uploads.
- **One flag for a full disk.** A node that is only too tight for third copies would be ranked last for first copies too, and
  those would crowd into one zone. So `tight` is apart from `full`.
- **Old versions stay a round longer while the newest lacks a copy.** With no room for that copy nothing would expire, and
  the next round would never come. They now wait only while some node could make it.
- **A share over the nodes that have room,** and not over all. Each node that fills up would raise the others' reserves, and
  once all were full each would want room for a whole version. So the share is over all serving nodes, and where only two of many
  have room, they may accept uploads whose version does not fit until room is made.
- **Deleting a dropped merge at the exclusion.** A matrix that the excluded site did not change comes out with the same bytes,
  and so the same name. A paused node could name a copy after it was deleted, and no age makes that safe. The ledger already
  refuses a holder of an earlier incarnation, so a full node joins again before it deletes.
- **Refusing a base that cannot fit.** The nodes' free room is not in the ledger. The creation fails with `disk_full`, and
  `model delete` frees what it took.
