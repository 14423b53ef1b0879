Superseded by [naming a script's own code](../naming-own-code.md).

# The probe overwrote what a script's hook keeps

**Found by:** a model-run test of the probe's fixes.

**How it showed:** After the first step, a hook's `self.output` was of the verifier's own input. A loss or a running mean that used it would have changed the training in silence.

**Cause:** Only lists, sets and dicts near a hook were put back. Attributes, variables, deques, tensors, arrays and generators were not, nor was anything that a patched `forward` kept. A hook that removes itself was used up.

**Fix:** All that the script's code names is [put back](../altered-code.md#leaving-no-trace), for hooks and patches alike. A hook that uses an iterator or a queue is not called.

**Test:** `test_the_probe_leaves_nothing_in_what_a_script_keeps`, which compares with a run without the verifier, and the three after it, in `tests/verify/test_altered_code.py`.

**Cost:** Each array that such code names is copied for the pass. Output to files and to other packages is not taken back.
