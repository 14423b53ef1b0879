# A slow link passed for a fast one, and was checked last

**Found by:** a model-run benchmark of ten national layers on 16 servers.

**How it showed:** 4,999 sites had their receipts by 102 s, and one at 142 s. Its link needs 80 s, so it had lost a minute. No node had stepped aside.

**Cause:** Checks go in order of the time that links need, which a node took from an upload's first step. But it first opens a file and waits for heads. After a few seconds of that, a slow link's first step lies in buffers and seems to come at once.
The upload then goes last, and after 40 s it is told to go elsewhere, without a start. The simulator shows the wrong place in line. That this is what happened on the servers fits the times, and is not proven.

**Fix:** A node reads the first MiB before it waits for anything else, and keeps that speed if it is slow.

**Test:** `test_a_slow_link_gets_its_place_in_line_although_its_first_step_has_waited_in_buffers` in `tests/simulation/test_stragglers.py`.
