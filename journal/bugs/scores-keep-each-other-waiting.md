# Scores that waited kept each other waiting

**Found by:** a model-run test of many idle models, whose set-up no longer ended.

**How it showed.** 25 senders of 25 small models got 17 scores a second from a node, where an earlier release gave 149.

**Cause.** Once eight writes of scores were under way, each new batch gathered for 2 s, and counted as under way meanwhile. So the count never fell again.
Sites that had been revoked also counted towards the 100 from which a model's scores always gather.

**Fix.** Eight writes run at once, and a batch gathers only while it waits for its turn in [the queue](../one-queue.md). Only sites with a valid token count. The 19,000 scores of that set-up, with the rest of the test, now take 138 s on a busy machine.

**Test.** `test_scores_of_many_small_models_wait_only_for_a_turn_to_be_written` in `tests/rounds/test_scores.py`.

**Cost.** Many small models may make more writes to the ledger, of fewer scores each. A batch that has had no turn for 20 s is answered with 503.
