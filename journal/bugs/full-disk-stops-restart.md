# A node could not start on a full disk

**Found by:** a model-run test of the store.

**How it showed.** Another program had filled the disks into root's reserve. The nodes served their copies until they
were restarted, and then failed with ENOSPC at every start.

**Cause.** The start removed `forms/` and had to make it again.

**Fix.** The start empties that folder. If it is missing and cannot be made, the node goes on, and makes it once there
is room.

**Test.** `tests/store/test_folder.py`: `test_a_node_starts_on_a_disk_with_no_room_for_a_folder`.

**Cost.** None.
