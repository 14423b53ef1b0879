# A closed round waited without bound for its memory

**Found by:** a model-run test of a node's ceilings.

**How it showed.** A large model's round was not published during 201 rounds of six small ones. The other way round, a small model's round waited until a large one had merged all 72 of its matrices.

**Cause.** The memory for sums had no queue. Whatever fitted took what was free, and the waiters woke in the order in which they had last begun to wait.

**Fix.** [One queue](../one-queue.md). Models take turns, and room is kept for the first in line. The first round now takes 4 s, and the second waits for 8 to 13 of the 72 matrices.

**Test.** `test_every_closed_round_ends_in_time_and_no_work_gives_way_twice` in `tests/rounds/test_queues.py`.

**Cost.** Room stands idle while it is kept.
