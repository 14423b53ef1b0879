# Third copies crowd out a restore

**Found by:** a model-run test of the operator's tools.

**How it showed:** Three nodes ran their rounds on tight disks, with some blobs at two copies. The restore of their backup onto three such disks
failed with `disk_full`, and so did its repeat. With a tenth more room it ended, and no upload was accepted afterwards. It went well only over
a link so fast that it ended before the third copies began.

**Cause:** No [room is kept](../disk-room.md) for a model that has no version yet, so third copies fill the disks while it is restored. They do
not make way for a restore's blob, nor for an upload while no node is out.

**Open.** More room is the way out.

**Test:** `test_third_copies_leave_room_for_the_first_round_of_a_model_that_is_being_restored` in `tests/ops/test_restoring_room.py`.
