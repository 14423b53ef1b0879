# Pushes gave up at a node that was only busy

**Found by:** national rounds, in which 2 to 6 of 5,000 pushes did so. A model-run test of overload traced it, and made 143 of 220 give up on one core.

**How it showed:** A push ended with "the node does not answer", while that node answered every probe.

**Cause:** The node bounded the wait for each check by 40 s, but a site's 50 s are for its whole silence, so two waits of 26 s were enough. The site counted answered probes only in the first 20 s of that, and so found its patience used up.

**Fix:** The node's 40 s are for the whole request. A try that lapses while probes are answered counts as `busy`. See [the design](../resuming-in-place.md).

**Test:** The sweep in `tests/simulation/test_resuming_in_place.py` allows no lapse, and `test_a_site_does_not_give_up_on_a_node_that_answers_its_probes` forces one.

**Cost:** A push to a node that answers probes and nothing else gives up after ten minutes, where it took under two.
