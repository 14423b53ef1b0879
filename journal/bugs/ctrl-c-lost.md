# Ctrl-C could be lost, and `wait` went on

**Found by:** The test suite, which hung once on a busy machine.

**How it showed:** `exactmerge wait` was sent SIGINT and was still waiting a quarter of an hour later. No signal was pending or
blocked, and its main thread waited on a lock.

**Cause:** Python runs a handler in the main thread. A signal that arrives just before that thread blocks, or at another thread,
only sets a flag, and the wait had no timeout.

**Fix:** The wait is in slices of 0.2 s.

**Test:** `tests/client/test_commands.py::test_ctrl_c_is_heard_although_it_did_not_wake_the_main_thread`
