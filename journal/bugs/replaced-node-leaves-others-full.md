# After a node was replaced, the others stayed full and rounds stopped

What this left open is [mended](new-blobs-stay-at-two-copies.md).

**Found by:** a model-run test of the core.

**How it showed:** One of four nodes lost its disk and was replaced, while the model still grew. The repair had filled the other three. Four
rounds later they were at 93%, the new node was at 12%, and every upload got `disk_full`. Killing the new node let the round through.

**Cause:** Third copies made way for an upload only while a node was out, but the copies that had filled the disks outlasted the outage.

**Fix:** With no node out, a third copy also makes way if a node that may take it, by its zone, has room. The repair then makes it there.
The other conditions of [disk room](../disk-room.md#third-copies-make-way) hold as before. It does not come back: the node that gave it up is asked
last, and has freed no more than a third copy must leave free.

**Test:** `test_copies_move_to_an_empty_node_when_the_others_have_no_room_for_a_round` in `tests/simulation/test_held_up.py`, and
`test_with_no_node_out_a_copy_makes_way_for_an_upload_only_if_another_node_can_take_it` in `tests/rounds/test_room.py`.

**Cost:** A blob that moves has two copies, both just read, until the repair has made the third. The ledger tells only whether a node has lately
turned a copy away. So a node that is nearly full may take fewer than were given up, and the rest wait for room.

**Still open:** Copies move only for a round. A new blob may so stay on the new node and one other, until old ones expire or room is added.
After the same trigger, 170 of 1,032 blobs had two copies at version 48, with the disks at 90%, 90%, 90% and 42%, and no file came or went in 45 s.
Moving more would take one blob's third copy away for a while to give another its own. `test_the_rounds_beside_an_empty_node_get_their_third_copies_too` shows it.

**Tried and dropped:** A refused third copy also made way, by the same rule as an upload. In that test's cluster, 1 blob of 28 was then short where 4 had been,
but the copies never came to rest: 33 changes of holders in 300 idle seconds, against none. With the new disk as small as the others, 3 were short where 2 had been,
with 30 changes. A node stops being `tight` 30 s after its last refusal, so each in turn seems to have room for another's copies.
A sound rule needs each node's free room in the ledger, and should make the new copy before it gives up the old.

**Considered, and not built:** The light node takes a fourth copy of an old blob, only from a holder that lists more bytes than it would then itself, and the heaviest holder lets go. That
comes to rest, since the sum of the squares of the nodes' bytes falls with each move. But it changes which copy is surplus in every cluster, earlier releases
would undo each move during an upgrade, and it does nothing for a large disk beside small full ones.

**Tried again, and dropped:** Each node told the ledger whether it could hold half as much again. A refused third copy made way only for such a node, which was also asked first for every third copy.
The copies came to rest, with a large new disk and with a small one. But 2 blobs of 25 stayed short: the new node had all of them, and the others had no room beside their reserves for two copies of each.
So the test asks for about as much as its disks can hold. The rule would also send all third copies of a large cluster that is two thirds full to its one new node, which would leave far more blobs short than it mends.
