Superseded by [naming a script's own code](../naming-own-code.md).

# A patch that only logs lost the proof

**Found by:** a model-run test of the verifier's fixes for locks, files, poolers and Ulysses.

**How it showed:** A patch wrote to a log whose class is a context manager, and the run was refused. So was a hook with noise for training that wrote to it.

**Cause:** The search for what the code can get at always follows `__exit__`, and the log's names `close`. So the code seemed to [close an open file](probe-uses-up-a-file.md).

**Fix:** Files are judged before `__exit__` is followed. What an `__exit__` keeps of a pass is still taken back.

**Test:** `test_a_log_may_be_open_in_a_with_around_the_run` in `tests/verify/test_harmless.py`.

**Not chosen:** Following `__exit__` only from code that has a `with`. Most loggers have `with torch.no_grad()`. Code that reaches an open file and itself names `close` or `read`, for whatever object, still cannot be tried.
