Superseded by [naming a script's own code](../naming-own-code.md).

# A semaphore that is a signal loses the proof

**Found by:** a model-run test of the verifier's try at a save, and of its watched hooks.

**How it showed:** A logging patch woke a writer thread by releasing a `Semaphore(0)`. The run was refused.

**Cause:** A semaphore at zero cannot be told from [a held lock](save-under-a-lock-hangs.md).

**Still open:** No fix was built, since calling the code would hang a script that does wait for the semaphore. An `Event` keeps the proof. `test_a_semaphore_may_be_a_signal` in `tests/verify/test_harmless.py` is expected to fail.
