# An embedder's trained step got a proof, and curl lost it

**Found by:** a model-run test of known bugs and leads.

**How it showed:** sentence-transformers trained its Dense step with the adapter. A form was accepted as verified, and the export missed 37% of the
training.

**Cause:** The verifier looked only inside the model that PEFT adapted.

**Fix:** It finds each Sequential around that model. A step of it that any optimizer trains stops the run, and one that is not the pulled base's ends
the proof. To object to every other parameter of the optimizer would refuse right runs: a critic, or the parameters of a loss, are rightly left
behind.

**Test:** `test_a_step_after_the_model_must_be_the_pulled_one_and_frozen` in `tests/verify/test_matching.py`.

**Cost:** An optimizer's first step goes through the process's objects once.
