# A start that is pulled at a second scale had other bytes than at other sites

**Found by:** a model-run sweep of the simulator, in about one seed of 50 (3066, 3128, 3138, 3179 and 3202 on commit `6d4be41`).

**How it showed:** "sites differ". One site pulled version 1 at rank 8 with alpha 4, and again with alpha 16. Another pulled it only with alpha 16.
Their bases were the same, and so were the products of their factors, but their adapters' bytes were not. Promise 6 says that they are.

**Cause:** The fix for [a checkpoint that is resumed under another alpha](resumed-under-another-alpha.md) negated a component in the start
of each further scale. So the bytes depended on what the workspace pulled before.

The fault tests on real processes failed on it too. A model-run test of the sites found that the mark also passed for an earlier version's signs in 4 of 21 honest pushes of very few components,
and that a numpy `alpha` could not be noted.

**Fix:** The mark is gone, before any release had it, and the push is judged by how much of its start it holds. That is less sure in early rounds. A mark that follows from the scale alone
would keep the promise, but every site that sets an alpha would have one in every round, and the cluster may take negated components for a resumed checkpoint.

**Test:** `test_a_start_has_the_same_bytes_whatever_scale_its_workspace_pulled_before` and `test_a_scale_may_be_a_numpy_number` in `tests/client/test_wrong_starts.py`.
