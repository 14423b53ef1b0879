# TRL trained against an output layer without its tail

**Found.** By model-run tests of the training connectors and of public bug reports.

**How it showed.** With `lm_head` among the model's targets and not the site's, as TRL demands, the first loss was 5.06 where the
merged model's is 2.47. The push was accepted.

**Cause.** A tail is added by a forward hook. TRL's fused loss multiplies by `lm_head.weight` and never calls the layer.

**Fix.** An output layer with no adapter has its whole head folded into its weight, as a pull does. The first loss is now 2.4741
against 2.4741. Refusing a round in which a layer with a tail was never called would also refuse a model whose vision tower sees
no image. Folding every untrained matrix would give up the patches, and lose the tail of a quantized one. A fused loss on an
output layer that does have an adapter would ignore that adapter too; TRL refuses that by itself.

**Test.** `tests/train/test_frozen.py`, `test_code_that_reads_weights_itself_finds_what_earlier_rounds_taught`.

**Cost.** That one matrix is set whole at each version, and is rounded as a pull's is.
