# A resume at a tight disk throws its own start away

**Found by:** a model-run test of resumed uploads, with disks that other programs filled between two tries.

**How it showed:** The cluster had 70% of an upload. After the site had tried each full node, none had a byte of it.

**Cause:** `Writer.resume` asked for the room of the rest, and `check_room` freed that by discarding the same upload's start. The write then needed the room of the whole upload, which could not be there.

**Fix:** A resume names its start, and `check_room` neither counts nor discards that one. It still makes way for other writes.

**Test:** `test_a_resume_that_cannot_fit_leaves_its_start` in `tests/store/test_waiting_for_room.py`.
