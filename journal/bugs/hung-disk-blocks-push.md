# One hung disk blocked a push through every node

**Found by:** a model-run test of the store.

**How it showed.** A disk froze during an upload. Every other node was told that the longest start was there, and failed
to fetch it. The node stayed up and ready.

**Cause.** A node answers from memory how much it has, and judged its disk only against its peers' while it had work.

**Fix.** A node whose trial write has not returned in 10 s steps aside, and its peers ask such nodes for no start. After
60 s its disk [counts as failed](failed-disk-is-not-noticed.md).

**Test.** `tests/simulation/test_disks.py`: `test_a_node_whose_disk_hangs_steps_aside_before_a_site_gives_up`.

**Cost.** The push waits for up to 12 s.
