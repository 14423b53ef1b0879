# Uploads in pieces kept each other out for good

**Found by:** a model-run test of the core.

**How it showed:** Ten sites behind nginx's limit of 1 MiB pushed 42 MB at once to a node with room for 53 MB. None was accepted, and every
repeat got `disk_full`, even of one site alone. Pieces stay for an hour.

**Cause:** Each piece asked for as much room again as all staged bytes took. Once half-sent bodies held half of the room, none could take
another piece, so none ended and none was freed.

**Fix:** A piece asks only for its own body's room again, and [bodies make way](../disk-room.md#staged-bodies-make-way) in one order on all nodes,
for direct uploads and results too. A site's pieces go when their round is published.

**Test:** `tests/ops/test_staged_room.py` and `tests/flow/test_staged.py`. `test_staged_pieces_count_as_used_and_leave_the_next_versions_room`
had asserted the rule that was the cause, that pieces take under half of the room. It still asserts that they leave the next version's.

**Cost:** On a disk that is short of room, a site may have to send pieces again.
