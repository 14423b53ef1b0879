Superseded by [naming a script's own code](../naming-own-code.md).

# A save under a lock hung

**Found by:** a model-run test of the verifier's last fixes.

**How it showed:** A script saved its adapter while it held a lock that its hook takes too. It never came back.

**Cause:** The fix for [a hook that starts at zero](hook-that-starts-at-zero-is-verified.md) ran the model at each save, and so called the hook. An optimizer's step under that lock hung in the same way, and had done so before that fix.

**Fix:** Before a try, each lock, semaphore or condition of `threading` or `multiprocessing` that the script's code can get at must come free within 5 s. Otherwise a first try ends the proof. A later try leaves out a hook that can get at it, and is itself left out for such a patch.

**Test:** `test_a_script_may_save_under_a_lock_that_its_code_takes` and the tests after it, in `tests/verify/test_harmless.py`.

**What failed:** The first fix ran no pass at a save, and so [verified wrong training](trained-hook-passes-after-the-last-try.md).

**Still open:** A step or a save can hang under a lock of another kind, as on a file, or under one that only an installed package can reach. `test_no_pass_waits_for_a_lock_on_a_file` is expected to fail.
What a try leaves out is not judged there, so an effect that it has gained since the try before is missed. `test_a_save_under_a_loggers_lock_still_tries_the_other_hooks` is expected to fail for a patch.
