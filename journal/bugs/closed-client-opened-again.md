# A closed client was opened again by a question that outlived its upload

**Found.** By the test of 2,000 retrying sites, which printed 100 to 420 lines of "Unclosed client session" on a busy machine.

**How it showed.** Only as those lines, and as a connection that stayed open until the garbage collector came. No answer was wrong.

**Cause.** While a node is silent, an upload asks the other nodes whether it is down. That is a task inside a task inside a task. The
request's end cancelled the outermost and did not wait, so the cancellation took three turns of the loop to arrive. The caller closed its
client meanwhile, and the innermost task opened a new session. A trace of every opening after a close showed that path 104 times of 104.

**Fix.** A request ends only once its watch has, and a probe only once its question has.

**Test.** `tests/client/test_core.py`, `test_an_upload_that_has_ended_leaves_no_task_that_could_open_a_closed_client_again`.

**Cost.** A few turns of the loop, for a request that took over 2.5 s.
