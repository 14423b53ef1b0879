# A merge that waited for a lost upload kept its node busy

**Found by:** the storm test on other seeds than its own. Seed 6 had a loop that was 0.53 busy, against a limit of 0.5.

**How it showed:** Any change of bytes moved which seeds failed.

**Cause:** The last uploads and their sums reach up to 2 s into the time that is measured, by chance. That came on top of steady waste, which we found by charging each callback to its task:

| While the round waits | Share of the slowed loop |
|---|---|
| Each job looked for new uploads 16 times a second | 0.05 |
| The node probed its peers, since it had a backlog | About 0.04 |
| It looked for results to fetch ahead 4 times a second | 0.02 |

**Fix:** A job sleeps until a wave comes or the round changes. The other two rest while an input is lost.

| Busy share, seeds 0 to 15 | Least | Median | Most |
|---|---|---|---|
| Before | 0.30 | 0.39 | 0.53 |
| After | 0.23 | 0.28 | 0.41 |

**Test:** `test_nodes_that_wait_for_lost_holders_storm_only_without_the_bounds`, which is unchanged. Its own seeds passed before too, so no test guards this margin.

**Cost:** None known.
