Superseded by [naming a script's own code](../naming-own-code.md).

# A save hangs once a patch's thread has ended

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** A patch fed a trained head, handed a row to a writer thread and waited until it was written. The script ended that thread and then saved. The save never came back.

**Cause:** The try at a save calls the patch, and only locks are checked before it.

**Still open:** No fix was built. Leaving that try out [verified wrong training](trained-hook-passes-after-the-last-try.md). `test_no_pass_waits_for_a_thread_that_has_ended` in `tests/verify/test_harmless.py` is expected to fail.
