# The room that was kept for a version left out its heads

**Found by:** a model's reading of the store, in a test of the core.

**How it showed:** On a real node, versions of 16 x 16 matrices took up to 1.8 times the room that was kept for them. Those of 256 x 256 at
rank 256 took 0.96 of it, and at rank 8 at most 0.6. On a full disk, a round whose uploads were accepted could so lack room for its version.

**Cause:** The estimate counted the residual and the grid, but not the head, its patch or the records of each result.

**Fix:** `version_bytes` in `rounds/cluster/disk_room.py` counts those too.

**Test:** `test_the_room_that_is_kept_for_a_version_holds_its_heads_too` in `tests/ops/test_answers.py`.

**Cost:** A little more room stays free: 5% for bfloat16 matrices of 4096 x 4096 at rank 256. The figure is stored when a model is created.

**Older models:** They begin with the old figure. That cannot overfill a disk, since every write is checked, but on a full one a round of small matrices could wait for
room. So each publish raises the figure to what its results took, if that is more (`test_the_room_for_a_version_grows_to_what_the_last_one_took`). Until then the old one holds.
