# A checkpoint of few components passed where its start had the same weights

**Found by.** The measurements for [the signs](../signed-starts.md).

**How it showed.** After a discard or a rollback, a resumed checkpoint of 8 components was accepted. At rank 1 on 14 matrices, 42 of 72 from the restored version were.

**Cause.** Every fit was judged by Hoeffding's bound, and against all earlier versions alike.

**Fix.** A perfect fit of n signs has a chance of exactly 2^-n, which is used in the bound's place. And the few starts that a site is compared with anyway, its
workspace's and the cluster's, are the likely ones. An adapter is refused if all its rows lie along one of those, and any is opposite to the claimed start's.

**Test.** `test_a_checkpoint_of_very_few_components_shows_its_version_where_the_weights_are_the_same` in `tests/arithmetic/test_signs.py`, and the one after it.

**Cost.** A trainer that negates n components at random has the very bytes of such a checkpoint once in 2^n for each of those starts, and then needs `--assume-start`.
No right adapter of `journal/code/wrong_starts.py pulled` is newly refused.
