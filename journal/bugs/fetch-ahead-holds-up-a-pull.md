# A fetch ahead held up another process's pull

**How it was found.** One process fetched ahead on a link that had stalled, and `exactmerge pull` ran in the same workspace. It printed "waiting for another pull", and waited for as long as the fetch did.
A script that pulls under `exactmerge run` meets this, and so does a pull beside a trainer that was stopped with Ctrl-Z.

**The cause.** The fetch held the pull's lock from its first byte to its last. It has one connection, and after a rollback it fetches what nobody needs.

**The fix.** It has a lock of its own, and ends as soon as it sees the pull's lock taken. The pull waits up to 3 s for that, since each deletes patches that it has applied, which the other would take for damage.
After that it goes on. Every piece is checked by its hash, so the overlap can cost only a download.

**Two more in the same place.**

- A node holds no poll of a site whose upload it wants again. The wait for a fold then asked without a pause, until the fold ended. It now sleeps for a poll's length.
- The spare memory in a container was its limit less this process's own. Several trainers in one container each saw room that the others had taken. The control group's own count is now used.

**The tests** are in `tests/client/test_fetching_ahead.py`.
