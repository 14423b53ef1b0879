# A forked worker kept the lock of its killed parent

**Found by.** A model-run test of the client.

**How it showed.** Later pulls waited for as long as the worker lived.

**Cause.** A child shares a `flock`, and a killed parent cannot release it.

**Fix.** A child closes every lock as it starts. POSIX record locks are not inherited, but they do not keep out other
threads, nor a process of an earlier release.

**Test.** `tests/client/test_outages.py`: `test_a_forked_worker_does_not_keep_the_lock_of_its_killed_parent`.

**Cost.** None.
