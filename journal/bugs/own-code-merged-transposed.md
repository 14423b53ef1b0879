# Square Conv1D layers of a model with its own code were merged transposed

**Found by.** A model-run test of the clients and connectors.

**How it showed.** The site's loss fell from 4.780 to 4.738, and the export's was 4.778.

**Cause.** Without transformers, the kind of layer was guessed from a fused `c_attn` alone, and a square weight fits both ways round. PEFT's
`fan_in_fan_out`, which it sets from the real layer, was ignored.

**Fix.** A push whose flag contradicts the guess is refused, and the admin can state `fan_in_fan_out` in `config.json`. Transposing on the
site's word would not do: the pulled base already has the head folded in by the layout's kind.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_square_layers_of_a_model_with_its_own_code_are_not_merged_transposed`.

**Cost.** Such a model must be created again.

**Still open.** The flag tells of the last adapted layer only, so a model that mixes both kinds can pass. Factors from memory have no flag.
