# Folded versions had no turnaround

A site counted as served once it had been sent the ends of a head and of a grid's file. A folded version's grid comes ahead, as the last version's fold, and the first such version has none. So no site ever counted, and the spill was not waited for either.

The manifest now says which files a site needs, and the end of a fold that was fetched ahead counts for the next version's grid.
In a version that defers only some shards, that can come before the patches of the others, so its figure can be a little low. The test is in `tests/simulation/test_traffic.py`.
