# Third copies took the room of the next version

**Found by:** a model-run test of the store.

**How it showed.** One of four nodes at 80% died. Third copies filled the others, the round could not be published, and
so nothing expired.

**Cause.** Only uploads left room for the next version.

**Fix.** A copy beyond a quorum leaves room for the next version and for the round's uploads. Old versions no longer
wait a round for a copy that no node has room for. See [disk room](../disk-room.md).

**Test.** `tests/simulation/test_disks.py`: `test_third_copies_leave_room_for_the_rounds`; `tests/rounds/test_room.py`.

**Cost.** On disks that tight, blobs stay at two copies, which `blobs_short_of_copies` shows.
