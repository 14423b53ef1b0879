Superseded by [naming a script's own code](../naming-own-code.md).

# A noise hook lost its proof by a variable's name

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook for training noise read `y.data`, and the script had an unrelated `data = iter(loader)`. This right run was refused.

**Cause:** The new walk over what a hook can reach looked up attributes' names and strings among the globals too. It found the iterator, so the hook was not tried, and was then seen to act in training.

**Fix:** A function leads only to the globals that its bytecode loads, unless it calls `globals`. Attributes are still matched by name alone, on each object that is reached.

**Test:** `test_noise_keeps_the_proof_beside_an_iterator_that_has_an_attributes_name`, in `tests/verify/test_altered_code.py`.
