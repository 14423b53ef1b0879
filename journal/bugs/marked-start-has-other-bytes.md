# A start that is pulled at a second scale has other bytes than at other sites

**Found by:** a model-run sweep of the simulator, in about one seed of 50 (3066, 3128, 3138, 3179 and 3202 on commit `6d4be41`).

**How it showed:** "sites differ". One site pulled version 1 at rank 8 with alpha 4, and again with alpha 16. Another pulled it only with alpha 16.
Their bases were the same, and so were the products of their factors, but their adapters' bytes were not. Promise 6 says that they are.

**Cause:** The fix for [a checkpoint that is resumed under another alpha](resumed-under-another-alpha.md) negates a component in the start
of each further scale. So the bytes depend on what the workspace pulled before.

**Not fixed.** Only the factors survive a resumed checkpoint, so two pulls can be told apart for sure only if their factors differ in more than the scale.
These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| No mark | The earlier rounds count twice again, which is worse: here every weight is right. |
| A mark that follows from the scale alone | Every site that sets an alpha would have one in every round, also in `pull.tar`. The cluster may take negated components for a resumed checkpoint (`CHANCE` in `arithmetic/signs.py`), and uploads are coded against the head without them. |
| Judge by whether the product holds its start nearer once or at the ratio of the scales | It refuses a second round that rightly doubles the first, and passes a checkpoint at half the scale that has doubled it. |

**Test:** `test_a_start_has_the_same_bytes_whatever_scale_its_workspace_pulled_before` in `tests/client/test_wrong_starts.py`, expected to fail.
