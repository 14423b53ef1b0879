Superseded by [naming a script's own code](../naming-own-code.md).

# The probe misjudged two hooks

**Found by:** a model-run test of the probe's fixes.

**How it showed:** A hook that only logs, into a subclass of `defaultdict`, lost its proof. A hook that adds a steering vector and keeps its gradient was verified.

**Cause:** `copy.copy` calls that subclass with an argument that it does not take. The probe runs without gradients, so the second hook raised, and was passed over as if it only logged.

**Fix:** What a hook has gathered is kept in a plain dict, list or set. A hook that raises is called again, on the same memory, with gradients.
The whole pass cannot have them, since only a call with gradients shows that training uses a layer. Nor can a hook's first call, since noise for training may ask for them.

**Test:** `test_a_hook_may_log_into_a_dict_that_cannot_be_copied` and `test_a_hook_that_steers_does_not_pass_because_it_fails_in_the_probe` in `tests/verify/test_altered_code.py`.

**Cost:** In the probe, what a hook does before it raises is done twice.

A hook that raises both times is [watched in the script's next pass](failing-hook-is-passed-over.md).
