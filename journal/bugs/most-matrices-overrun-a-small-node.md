# The most matrices overrun the smallest node

**Found by:** a model-run test of overload.

**How it showed:** A node of 512 MiB accepted 65,536 tiny matrices, and had 658 MiB in round 3.

**Cause:** Only partly traced. The memory that a model needs counts its largest shard, and nothing for each matrix. A node keeps eight documents whatever their size, and counts this layout alone as 35 MB, in a share of 7.

**Open.** A model's need should have a term for each matrix. The test shows only the layout's part, which is not the whole overrun.

**Test:** `test_the_smallest_node_refuses_the_most_matrices_or_has_room_for_their_layout` in `tests/flow/test_open_matrices.py`, which is expected to fail.
