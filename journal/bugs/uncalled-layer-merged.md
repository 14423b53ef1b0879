# Factors on a layer that the model never calls were merged

**Found by.** A model-run test that rebuilt situations from public bug reports.

**How it showed.** FalconMamba reads `dt_proj.weight` without calling the layer. With `init_lora_weights=False` its factors did nothing at
the site, and changed the export.

**Cause.** Each linear layer was a target if PEFT could wrap it.

**Fix.** At creation the source of the layer's parent is read. A layer is no target if its weight is used and the layer is never called, or
if the weight is an operand of `@`, since FalconMamba and Jamba call it only when quantized. A forward pass would be surer, but needs
weights and inputs for every kind of model. A survey of transformers 5.27 shaped the rule: it takes in Mamba's family, WavLM's attention and
DETR's queries, and leaves T5's `wo`, of which only the type is read. Since `all-linear` adapts such layers anyway, factors outside the
targets are now passed over while one of the two is zero.

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_a_layer_that_the_model_never_calls_takes_no_change`.

**Cost.** A quantized FalconMamba or Jamba does train `dt_proj`, and must leave it out. Older models keep their targets.

**Since then.** Bamba's `out_proj`, which only a fused GPU kernel bypasses, is no target either. The verifier guards any layer that the rule misses.
