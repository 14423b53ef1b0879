# Third copies crowd out a restore

**Found by:** a model-run test of the operator's tools.

**How it showed:** Three nodes ran their rounds on tight disks, with some blobs at two copies. The restore of their backup onto three such disks
failed with `disk_full`, and so did its repeat. With a tenth more room it ended, and no upload was accepted afterwards. It went well only over
a link so fast that it ended before the third copies began.

**Cause:** No [room is kept](../disk-room.md) for a model that has no version yet, so third copies fill the disks while it is restored. They do
not make way for a restore's blob, nor for an upload while no node is out.

**Fix:** A model that has no version yet gets no third copies, unless a holder is down or draining. To keep a round's room in the meantime would not do, since no node knows how much of the restore is still to come.

**Test:** `test_third_copies_take_no_room_until_a_restore_has_ended` in `tests/simulation/test_restoring.py`.

**Cost:** A model has two copies until its creation or restore has ended. Its checkpoint or backup is still at hand then. One that was given up counts in `blobs_short_of_copies` until it is deleted.
