# Second copies of old versions took the room of the next one

**Found by:** a model-run test of the fixes to the store.

**How it showed.** Five of six nodes were left, too full for all third copies, and one more died. The repair filled the other
four, and the round was never published, though two copies of everything took 85% of them. `status` named the full disks.

**Cause.** A copy that a quorum lacks leaves no room free, and third copies never gave theirs up.

**Fix.** When fewer than a quorum of nodes have room, a full node gives up third copies, each once the other two have been read. It frees what
a third copy must leave free, so the repair does not make them again. See [disk room](../disk-room.md#third-copies-make-way).

**Test.** `tests/simulation/test_held_up.py`: `test_second_copies_of_old_versions_leave_room_for_the_round`, and the three after it for when
copies must stay; `tests/rounds/test_room.py`.

**Cost.** Blobs that had three copies can go down to two, which `blobs_short_of_copies` shows. If even two copies of everything leave no room
for the next version, uploads are still turned away.
