# Second copies of old versions take the room of the next one (open)

**Found by:** a model-run test of the fixes to the store.

**How it showed.** Five of six nodes were left, too full for all third copies, and one more died. The repair filled the other
four, and the round was never published, though two copies of everything took 85% of them. `status` named the full disks.
Nothing is lost, and more room ends it.

**Cause.** A copy that a quorum lacks leaves no room free, and third copies never give theirs up. See [disk room](../disk-room.md).

**Not fixed.** Making second copies leave the version's room would keep published versions on one disk so that a round can go on,
which is the wrong way round. The right fix is for a full node to shed third copies once the other two are read, without the
repair making them again. That was not tried.

**Test.** `tests/simulation/test_held_up.py`: `test_second_copies_of_old_versions_leave_room_for_the_round`, an expected
failure. It sticks on disks that were 92 or 95% full, and goes on at 85%.
