# Staged pieces took the room of the next version

**Found by:** a model's reading of the store.

**How it showed:** Sites behind a proxy's size limit could fill half of a disk's free room with pieces, the next version's included. A node with
`disk_bytes` did not count them, and so could pass it.

**Cause:** Staging had a check of its own, older than [the one rule](../disk-room.md).

**Fix:** Pieces count as used, and ask for room as an upload does. The admin's first 8 MiB of a body may take the reserve, so that commands get through.

**Test:** `test_staged_pieces_count_as_used_and_leave_the_next_versions_room` in `tests/ops/test_answers.py`.

**Cost:** None: the upload that was made of such pieces was turned away anyway.
