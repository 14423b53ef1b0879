# An upload that could not be staged kept out one that could

**Found by:** a model-run test of the fix of [uploads that kept each other out](staged-uploads-block-each-other.md).

**How it showed:** Behind a limit on bodies, a node had 22 MB for uploads. One of 14 MB could not be staged, which takes twice its size, and its name came first.
A smaller one, which alone was accepted in 10 s, did not get in within 310 s.

**Cause:** The order of bodies took for granted that the first can be finished. This one held half of the room, and whenever it was dropped it came back and dropped the other.

**Fix:** A node remembers a body that would lack room even with no other there, one for each sender, and puts it after all others.

At first the mark stayed for good. A model-run test of the core filled the disk for 3 s while the small body arrived: both were marked, the order was by name again, and the small one
was not in after 165 s. Now the mark has the most room that the body asked for, and holds only while the disk lacks that. The same run takes 15 s. Ordering the marked bodies by that size
was weighed and not built: a node whose disk was once full would keep another order than the rest.

**Test:** `test_a_body_that_could_never_fit_loses_its_place` in `tests/ops/test_staged_room.py`, and the one before it.

**Cost:** Each node judges by its own disk, so nodes may differ on such a body's place, and its site may send more pieces again.
