# A tight disk dropped every cut upload at once

**Found by:** reading the code, after [a run](../national-slice.md) in which sites were told 232 times that a start was gone.

**How it showed:** A node that lacked 10 bytes for a blob deleted 80 bytes of starts, with that of the very upload which was being resumed. That this caused the run's 232 is likely, and not shown.

**Cause:** `Disk.check_room` deleted all starts whenever anything lacked room.

**Fix:** It deletes the shortest first, and stops once there is room. The blob's own start goes last.

**Test:** `test_a_tight_disk_gives_up_only_the_cut_starts_that_it_must_and_the_resumed_one_last` in `tests/store/test_folder.py`.

**Cost:** None.
