# Sums were made again although their node still had them

**Found by:** a model's reading of the logs of rounds on 64 servers.

**How it showed:** In two rounds without a fault, folds summed shards again 3 and 6 times. In another, a node that stepped aside for one stall dropped its sums, and began them from nothing a minute later.

**Cause:** The logs of the first two were not traced. The simulator shows two ways.
A degraded node dropped every job, also folds whose sums were at hand, and the others took those over at once.
And a node may wait over 30 s for its downloads before it folds, while an idle one repeated any fold that had stood still for 30 s.

**Fix:** A degraded node's sums rest until it is back or the round closes, and it goes on with the folds whose sums it has. The others wait for those as for a node that joins again.
No fold is late until its node had to begin it.

**Test:** `tests/simulation/test_last_results.py`.

**Cost:** If a degraded node cannot fold, its shards begin 10 s later, or 2 s if the next round is closed. If one stands still and stays fit, an open round's fold is repeated after 36 s or more, where it was 30.
