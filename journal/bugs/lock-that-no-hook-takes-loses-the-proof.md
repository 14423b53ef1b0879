# A lock that no hook takes lost the proof

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A program held a lock for the whole run, in a dict that a logging hook also writes to. The run was refused.

**Cause:** Any held lock that the script's code could get at ended the proof at the first step.

**Fix:** A hook that can get at a held lock is watched, like any other that cannot be tried. The other hooks are tried.

**Test:** `test_a_lock_that_the_code_does_not_take_may_be_held_all_along` and the test after it, in `tests/verify/test_harmless.py`.

**Still open:** A patch cannot be watched, so one that can get at such a lock ends the proof, and that case of the test is expected to fail. So does such a hook if it adds noise in training. Guessing from the code whether it takes the lock was not built, since a wrong guess hangs.
