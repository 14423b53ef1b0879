Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# LoftQ applied in place was merged as if it were training

**Found by.** A model-run test that rebuilt situations from public bug reports.

**How it showed.** `replace_lora_weights_loftq` after a pull at rank 0 got a receipt. One site's correction for its 4-bit rounding went into
everyone's weights, at 9.8 times the training.

**Cause.** That function leaves no trace in the config.

**Fix.** The rounding is a function of the base, so it is worked out again for NF4 and FP4, and fresh factors that lie along it are refused.
See [borrowed-starts.md](../borrowed-starts.md).

**Test.** `tests/checkpoints/test_unseen_training.py`, `test_loftq_is_refused_though_its_config_is_plain_and_qlora_is_not`.

**Cost.** As for [PiSSA](unconverted-pissa-accepted.md).

Training that outweighs the correction hid it at first. It now shows in [the order of the components](../borrowed-starts.md#after-long-training):
`test_loftq_is_refused_after_training_that_outweighs_it`.

**Still open.** After such training, an adapter with under 21 components on small enough matrices.
`test_a_borrowed_start_of_few_components_is_refused_after_training_that_outweighs_it` is expected to fail.
