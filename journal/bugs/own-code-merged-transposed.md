# Square Conv1D layers of a model with its own code were merged transposed

**Found by.** A model-run test of the clients and connectors.

**How it showed.** The site's loss fell from 4.780 to 4.738, and the export's was 4.778.

**Cause.** Without transformers, the kind of layer was guessed from a fused `c_attn` alone, and a square weight fits both ways round. PEFT's
`fan_in_fan_out`, which it sets from the real layer, was ignored.

**Fix.** A push whose flag contradicts the guess is refused, and the admin can state `fan_in_fan_out` in `config.json`. Transposing on the
site's word would not do: the pulled base already has the head folded in by the layout's kind.

The flag tells of the last adapted layer only, so a model that mixes both kinds still passed. Each layer's kind is now found at creation
(`checkpoints/orientation.py`). A bias shows it for a layer that is not square, and a Conv1D always has one. For the rest, the model's code is searched
for what is assigned to the layer's name. Failing that, the config's statement holds, and then the kind of the layer's neighbours or of the whole model.
Where those are of both kinds, the layer is no target.

**Test.** `tests/checkpoints/test_unseen_training.py`: `test_square_layers_of_a_model_with_its_own_code_are_not_merged_transposed`,
`test_a_models_code_shows_which_of_its_square_layers_are_conv1d`, and the one after it.

**Cost.** Such a model must be created again. In a model of both kinds, a square layer that nothing shows is skipped until the config has `fan_in_fan_out`.

**Still open.** A square Conv1D among Linear layers passes with plain PEFT if the code that builds it is not in the model's folder. The base and the adapter are then
those of a model of Linear layers, to the byte. Refusing every square layer with a bias that no code shows would close that, and would refuse most models with code
of their own, which work today. A Learner sees the real layer, and refuses.
