Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Matrices that PEFT did not load passed beside those that it did

**Found by:** a model-run test of the sites. 67845ea caused it; its parent refused them.

**How it showed:** A script set one seed and compiled each layer's attention before it loaded the adapter, so PEFT drew four matrices in seven. All 9 pushes of three rounds were accepted,
and in those matrices each round erased the one before.

**Cause:** To spare right adapters after weight decay, the cluster's rule went from a third of the matrices to three quarters. The workspace sampled only the layout's first matrices, which had been loaded.

**Fix:** Above rank 2, intact matrices count towards the three quarters, and the workspace samples those that are foreign to their starts. [draws.md](../draws.md) has the rules.

**Test:** `test_the_same_draw_is_refused_beside_matrices_that_were_loaded` in `tests/arithmetic/test_draws.py`, and `test_a_workspace_knows_its_draw_beside_matrices_that_were_loaded` in `tests/train/test_resumed.py`.

**Cost:** A push above rank 2 reads each matrix's head once more.

**Still open:** At ranks 1 and 2 it looks like pulled rows that were shortened and negated at random. `test_so_it_is_at_rank_1` is expected to fail.
