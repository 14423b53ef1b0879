# The cache of a fetch ahead takes the next pull's room

**Found by:** a model-run test of pulls.

**How it showed:** With 1.75 checkpoints free, the cache took 1.00. The pulls of the next three versions failed with `no_space`.

**Cause:** `grid_bytes` counts a byte for each bfloat16 weight, and cells take one, two or four. Only a pull that has succeeded deletes the cache.

**Open.** Left to try: size the cache by its cells, and give it up before a pull fails for lack of room.

**Test:** `test_a_cache_of_wide_cells_leaves_the_room_that_the_next_pull_needs` in `tests/client/test_open_cache.py`, which is expected to fail.
