# A resume at a tight disk throws its own start away

**Found by:** a model-run test of resumed uploads, with disks that other programs filled between two tries.

**How it showed:** The cluster had 70% of an upload. After the site had tried each full node, none had a byte of it.

**Cause:** `Writer.resume` asks for the room of the rest, and `check_room` frees that by discarding the same upload's start. The write then needs the room of the whole upload, which cannot be there.

**Fix:** Open.

**Test:** `test_a_resume_that_cannot_fit_leaves_its_start` in `tests/store/test_waiting_for_room.py`.
