Superseded by [naming a script's own code](../naming-own-code.md).

# A trained hook is not tried at the save

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** A hook added a trained vector, which passed the limit [after the last try at a step](trained-hook-passes-after-the-last-try.md). Before the save, the script closed the hook's log or removed the hook. The run was verified and merged.

**Cause:** The try at a save passes over a hook that fails, and is skipped once the set of hooks has changed.

**Still open:** No fix was built. Refusing there would also refuse right runs that close a log or remove the hook of a second loss before they save. `test_a_trained_hook_is_judged_though_it_cannot_run_at_the_save` in `tests/verify/test_harmless.py` is expected to fail.
