# A large piece that waits for the cache stops other models' pulls

**Found by:** a model-run test of the one queue, with three models on a node of 2 GiB and no fault.

**How it showed:** One site pulled a model at 1 Mbit/s, and a newcomer pulled a larger one. A quick site's pull of a small model then stood still for over a minute. It takes half a second without the newcomer, and on 0.10.1.

**Cause:** `PieceCache` took its room from a `Budget` that had no spare. The large piece was first in line, and its room was held at the slow site's pace. Nothing passed it, and all idle pieces were dropped meanwhile.

**Fix:** Each cache has a spare of a quarter of its size, and 32 MiB at most. The small pull takes half a second again. To let any piece pass that fits would starve the large one, as 0.10.1 did. To cut the spare out of the cache would shrink the cache for all.

**Cost:** The spares come on top of the caches: up to 43 MiB on a node of 2 GiB, and 64 MiB on any. While a piece waits, idle pieces are still dropped, and are read again for the next site.

**Still open:** A piece larger than the spare waits behind the large one, even if it fits the free room. For bases on a node of 2 GiB that is one of over 14 MiB. Slow readers of small models can also fill the spare.

**Test:** The tests of pieces in `tests/store/test_waiting_for_room.py`.
