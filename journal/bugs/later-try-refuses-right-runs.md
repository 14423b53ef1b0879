Superseded by [naming a script's own code](../naming-own-code.md).

# A later try refused right runs

**Found by:** a model-run test of the probe's later tries.

**How it showed:** An attention that keeps packed records apart lost its proof once a batch began with a short record. So did a hook with a dropout of its own, whose rate rose from zero.

**Cause:** All of a script's code was tried again as training went on, with whatever state the loop had left for its own batch.

**Fix:** A later try [judges only what is learned or set](../altered-code.md#trying-again), and the modules that a hook uses evaluate with the model. A hook that the loop turns up by a schedule is missed again, and has a test that is expected to fail.

**Test:** `test_an_attention_may_follow_the_records_of_each_packed_batch` and `test_a_hook_may_have_a_dropout_of_its_own`, in `tests/verify/test_hidden_changes.py`.
