# A read that stalls on a node that answers probes

**The problem.** `test_rounds_go_on_around_one_failed_machine` failed at the node whose link drops all beyond 8 kB/s. One site got no upload in for 90 s.
Its pulls took 13 to 39 s, so each ended after the next close. Such a link still carries a probe's few bytes, so the client saw a live node and waited.
A download of one lane has no other request to be compared with, so nothing moved it.

We first suspected the changes for crowds, which made probes more patient. That was wrong: 0.6.0 has the same fault.

**Options.** We repeated that fault alone, on five or six clusters side by side, for two to three minutes. The times run until every site has had an upload accepted.
They leave out the episode that the end of each run cut short.

| Client | Episodes | Median, s | Worst, s | Past the test's 90 s |
|---|---|---|---|---|
| 0.6.0 | 12 | 39 | over 90 | 2 |
| With the changes for crowds | 15 | 57 | over 90 | 2 |
| Avoid a node after a read that was silent for 5 s | 29 | 26 | over 90 | 1 |
| Move a read that falls silent once its answer has begun | 15 | 25 | 75 | 0 |
| Move any silent read, once | 29 | 13 | 34 | 0 |

The last is built. Its longest episode that was cut short had run for 42 s. Avoiding a node afterwards comes too late, since one read can stall for most of a minute.
Waiting for the answer to begin misses the stalls that come before its headers.

**The cost.** Only the first attempt of a call moves, and only if the call writes nothing and asks for no wait. So a node that is merely slow loses at most one request for each call,
and the second node is waited for as before. A client with one URL does not move, since it may be unable to reach the other nodes.
We have not timed this on real nodes whose downloads queue for over 2.5 s.
