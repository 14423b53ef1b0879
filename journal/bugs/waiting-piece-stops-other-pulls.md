# A large piece that waits for the cache stops other models' pulls

**Found by:** a model-run test of the one queue, with three models on a node of 2 GiB and no fault.

**How it showed:** One site pulled a model at 1 Mbit/s, and a newcomer pulled a larger one. A quick site's pull of a small model then stood still for over a minute. It takes half a second without the newcomer, and on 0.10.1.

**Cause:** `PieceCache` takes its room from a `Budget` that has no spare. The large piece is first in line, and its room is held at the slow site's pace. Nothing passes it, and all idle pieces are dropped meanwhile.

**Fix:** Open.

**Test:** `test_a_small_models_piece_is_sent_while_a_large_one_waits_for_a_slow_reader` in `tests/store/test_waiting_for_room.py`.
