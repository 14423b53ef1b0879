# Beside nearly full disks, new blobs stayed at two copies

**Found by:** a model-run test of the core, and [left open](replaced-node-leaves-others-full.md).

**How it showed:** After a node was replaced, 170 of 1,032 blobs had two copies, and nothing moved, though one disk was 42% full.

**Cause:** Copies moved only to make room for a round.

**Fix:** [A node with room takes over old copies](../disk-room.md#old-copies-move-to-a-node-with-room) of the full ones.

**Test:** `test_the_rounds_beside_an_empty_node_get_their_third_copies_too` in `tests/simulation/test_held_up.py`. As an expected failure it began with four rounds, which asked for more than its disks could hold. It now begins with eight and with twelve, and both fail without the fix. A second reader called that weaker, since the four rounds still leave two blobs short. They are kept as a test that the copies come to rest.
