# Factors that were drawn from one seed in each round erased the round before

**Found by:** a model-run test of the clients. 0.5.0 has it too.

**How it showed:** Sites gave `SFTTrainer` or `get_peft_model` the pulled config, and not the pulled factors. All 9 pushes of three rounds were accepted, and the held-out loss stayed at 4.649.

**Cause:** Round 1 rightly takes a fresh adapter, so the head's rows lie in the span of that seed's. The same draw then looks like the start with its components mixed anew, and learns
its product again.

**Fix:** A pulled row of A has length 1, and PEFT draws one of 0.58. A push is refused if a third of its matrices are not on the side of their starts and have all their rows between 0.5 and 0.8,
and earlier rounds have trained one of those. Weight decay can shorten rows as far, but leaves them on their side. No figure of `journal/code/wrong_starts.py pulled` or `hard` changed.

**Test:** `test_factors_that_are_drawn_from_one_seed_in_each_round_are_refused` in `tests/train/test_resumed.py`.

**Cost:** A trainer that both mixes or negates the pulled components and shortens them to that length needs `--assume-start`.

**Still open:** It passes once training has lengthened the rows beyond 0.8, which is the test's expected failure. So it does with an initialisation of another length, and with `--assume-start`.
A sketch of every upload's A would show the same draw for certain, but a right site's A can be as near to its last one, at a low rank or once the head has settled.
