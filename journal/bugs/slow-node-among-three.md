# One slow node of three held up its sites for minutes

**Found by:** the simulator, on seed 308.

**How it showed:** A node's link was slowed to 71 kB/s. It stayed in service, and a site missed five closes.

**Cause:** A node stepped aside only if the others could hold all three copies. We had kept that rule for fear that a busy moment would take a third of the cluster away.

**Fix:** It also steps aside if the others are a storage quorum, once it has been slow for 20 ticks in a row. It comes back at once if they no longer are.
These are simulated turnarounds in seconds, with 30 sites on two seeds. A sound round takes 16 s on clinic links, and 5 s in a rush.

| Steps aside | All at a tenth, clinics | The same, a rush | Its link at 0.3%, clinics | The same, a rush |
|---|---|---|---|---|
| Never | 21 to 22 | 16 to 18 | 512 to 542 | 317 to 352 |
| After 3 ticks, as in a larger cluster | 17 | 6 | 20 | 8 to 9 |
| **After 20 ticks** | 16 to 17 | 10 | 28 | 16 to 18 |

We gave up those 8 s so that a hiccup does not count. It has not been timed on real machines.

**Test:** `test_one_of_three_nodes_whose_link_crawls_adds_seconds_and_not_minutes` in `tests/simulation/test_flow.py`.

**Cost:** While it is aside, two nodes serve all sites.
