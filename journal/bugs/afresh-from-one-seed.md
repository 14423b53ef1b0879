Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# Factors that were drawn from one seed in each round erased the round before

**Found by:** a model-run test of the clients. 0.5.0 has it too.

**How it showed:** Sites gave `SFTTrainer` or `get_peft_model` the pulled config, and not the pulled factors. All 9 pushes of three rounds were accepted, and the held-out loss stayed at 4.649.

**Cause:** Round 1 rightly takes a fresh adapter, so the head's rows lie in the span of that seed's. The same draw then looks like the start with its components mixed anew, and learns
its product again.

**Fix:** Half of a draw's rows are on the wrong side of the version's signs. The cluster refuses that if the rows also have the length and the flat spread that PEFT gives them, and
were not merely reordered or factored anew. A workspace keeps a sample of each fresh adapter that it sends, and knows it again after hard training too. Above rank 2, `--assume-start` overrides neither.
[draws.md](../draws.md) has the rules and their figures.

The first fix went by the rows' length alone. It passed them once training had lengthened them beyond 0.8, and with `--assume-start`, which the refusal of a missing stamp advises.

**Test:** `test_factors_that_are_drawn_from_one_seed_in_each_round_are_refused` and the next in `tests/train/test_resumed.py`, and `tests/arithmetic/test_draws.py`.

**Cost:** At ranks 1 and 2, a trainer that negates pulled rows and also shortens them to about 0.6 can need `--assume-start`. A site at rank 0 keeps up to 64 samples of A, as other sites do.

**Still open:** After hard training, or with an initialisation other than PEFT's default, it passes with curl, and once from a workspace that has not sent that draw before. At ranks 1 and 2 it can go on passing there.
`test_the_cluster_knows_the_same_draw_after_hard_training` is expected to fail.
