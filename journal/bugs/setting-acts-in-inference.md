# A setting that acts in inference was taken for noise in training

**Found by:** a model-run test of transformers' model families.

**How it showed:** ESM with `token_dropout` switched off, and Phi-3.5-MoE with `router_jitter_noise=0`, were verified and merged. The exports' logits
were 6.9% and 2.3% off.

**Cause:** Any setting whose name held `dropout`, `jitter` or `loss`, or began with an underscore, was free.

**Fix:** Those names are listed in full, with exceptions by model type. We then changed each setting that had been free, in 295 tiny models, and
compared an evaluation. That also found Dory's `initializer_range`, OPT's `_remove_final_layer_norm`, and the padding token in 18 classes, most of
which count positions from it. Reading found NLLB's, SpeechT5's, ESMFold 2's and TAPAS's. A Trainer copies tokens from its tokenizer into the config,
which is harmless once the model is built. So the verifier and a `Learner` compare the tokens that the modules hold and use, and leave those in the
config free. A class that reads a token from its config in each pass, as DPR does when it is given no mask, is not covered unless it is a classifier
that reads its padding token.

**Test:** `test_a_setting_is_free_only_if_it_changes_no_answer` in `tests/verify/test_matching.py`.
`test_a_learner_refuses_another_padding_token_where_positions_count_from_it` in `tests/train/test_families.py`.

**Cost:** A dropout of a name that is not listed, as in a model's own code or a later transformers, can be set only by the admin.
