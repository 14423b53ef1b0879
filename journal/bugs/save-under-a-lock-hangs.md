# A save under a lock hung

**Found by:** a model-run test of the verifier's last fixes.

**How it showed:** A script saved its adapter while it held a lock that its hook takes too. It never came back.

**Cause:** The fix for [a hook that starts at zero](hook-that-starts-at-zero-is-verified.md) ran the model at each save, and so called the hook. An optimizer's step under that lock hung in the same way, and had done so before that fix.

**Fix:** A save runs no pass. Before a try at a step, each `threading.Lock` that the script's code can get at must come free within 5 s. Otherwise a first try ends the proof, and a later one is left out.

**Test:** `test_a_script_may_save_under_a_lock_that_its_code_takes` and the test after it, in `tests/verify/test_harmless.py`.

**Cost:** An effect that passes the limit only after the last of steps 2, 4, 8 and so on is missed. `test_a_hook_that_acts_at_no_try_ends_the_proof` is expected to fail.
The tests of the try at a save set their hook or setting after the last step. No gradient came from that state, so such a run now rightly keeps its proof.

**Not chosen:** Looking for held locks at the save too. It finds only the locks that it knows, and a save also comes after a script has closed its files or ended its threads. A step under a semaphore or a lock between processes can still hang.
